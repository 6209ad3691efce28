// What the run service and the process servers both require of a descriptor.
#pragma once

#include "protocol/process.pb.h"
#include "wick/error.h"

namespace wick {

inline constexpr int kMaxOutputs = 1000;
inline constexpr size_t kMaxMounts = 64;
inline constexpr size_t kMaxDescriptorSize = 1 << 20;

using MountedFolders = google::protobuf::RepeatedPtrField<proto::MountedFolder>;

std::unexpected<Error> descriptor_too_large();
Result<void> check_descriptor(const proto::Descriptor& process);

// False for the few places that a sandbox cannot do without, such as /proc, and for a path that is not plain.
bool can_show_mount_at(const std::string& folder);

// Where a process finds `path`, which is under its root.
std::string path_in_job(const std::string& path, const MountedFolders& mounts);

// Whether it may call or serve users' services.
inline bool has_gateway(const proto::Descriptor& process) {
  return !process.callable().empty() || !process.run_pass().empty();
}

}  // namespace wick
