package runtimeconfig

import (
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
)

// listCgroupDirectories returns the directories of the process's cgroup and its ancestors,
// in the unified hierarchy and in the version 1 hierarchy of controller.
func listCgroupDirectories(root fs.FS, controller string) (directories []string) {
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup")
	for membership := range strings.SplitSeq(string(memberships), "\n") {
		fields := strings.SplitN(membership, ":", 3)
		if len(fields) < 3 || (fields[1] != "" && !slices.Contains(strings.Split(fields[1], ","), controller)) {
			continue
		}
		mount := "sys/fs/cgroup"
		if fields[1] != "" {
			mount = path.Join(mount, controller)
		}
		for group, isLast := fields[2], false; !isLast; group, isLast = path.Dir(group), path.Dir(group) == group {
			directories = append(directories, path.Join(mount, group))
		}
	}
	return directories
}

// scanFile reports whether the file exists and starts with format.
func scanFile(root fs.FS, name, format string, values ...any) bool {
	content, _ := fs.ReadFile(root, name)
	_, err := fmt.Sscanf(string(content), format, values...)
	return err == nil
}
