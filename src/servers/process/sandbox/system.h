// Small wrappers of Linux calls that the launcher and the sandboxes share.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "platform/linux/descriptor.h"

namespace wick::process {

// Turns a call's negative result into "cannot WHAT: REASON".
Result<void> must(long result, std::string_view what);
Result<Descriptor> must_open(int folder, const std::string& path, int flags);

Result<void> write_file(int folder, const std::string& path, std::string_view text);

// For the files of /proc and /sys. 0 if the label is missing.
uint64_t number_after(const std::string& text, std::string_view label, int base = 10);
// Whether the set of signals with that label, in a thread's `status`, has this one.
bool has_signal(const std::string& status, std::string_view label, int signal);
// Another process's descriptor. It is empty if the machine forbids taking one.
Descriptor copy_descriptor(pid_t process, int descriptor);

// As `fork`, with the child in new namespaces.
pid_t fork_into(uint64_t namespaces);

struct Identity {
  uid_t uid = 0;
  gid_t gid = 0;
};

// For a process in a new user namespace, named as in the folder `proc`: its own ids, `outside`, become
// `inside`.
Result<void> map_identity(int proc, const std::string& process, Identity outside, Identity inside);

// As many as can be read.
std::vector<std::filesystem::directory_entry> entries_of(const std::filesystem::path& folder);
Result<void> make_unsynced_folders(const std::filesystem::path& path);
Result<void> make_mount_point(const std::string& path, bool folder);
// For every process of this mount namespace.
Result<void> change_root(const std::string& path);
Result<void> mount_memory(const std::string& path, const std::string& options);
Result<void> mount_proc();
Result<void> bind(const std::string& from, const std::string& to);
// With everything mounted under it.
Result<void> make_read_only(const std::string& path);

}  // namespace wick::process
