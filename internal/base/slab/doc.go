// Package slab recycles the objects of the commit path, and keeps them adjacent in memory.
// Objects that are scattered over the heap each cost a TLB miss, which in a virtual machine
// is as slow as a cache miss. A Slab belongs to one event loop.
package slab
