#!/usr/bin/env python3
"""touch_memory.py GIB: touches that much memory once. A new virtual machine takes a fault in its host for each first use of a page."""
import mmap,os,sys
for _ in range(16):
    if os.fork()==0:
        region=mmap.mmap(-1,int(sys.argv[1])<<26,flags=mmap.MAP_PRIVATE); region.madvise(mmap.MADV_HUGEPAGE); region.madvise(23) # MADV_POPULATE_WRITE
        __import__('time').sleep(3); os._exit(0)
for _ in range(16): os.wait()
