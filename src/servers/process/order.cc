#include "servers/process/order.h"

#include <algorithm>
#include <map>

#include "client/connect/fence_variable.h"
#include "client/jobs/job_paths.h"
#include "client/jobs/submitter.h"
#include "platform/linux/mount_table.h"
#include "protocol/descriptor.h"
#include "protocol/process_objects.h"

namespace wick::process {
namespace {

constexpr uint64_t kLongestTimeLimitMs = std::chrono::years(100) / 1ms;
constexpr uint32_t kUsualUmask = 022;

void add_environment(const proto::Descriptor& descriptor, const std::string& node, const Login& login,
                     proto::Plan& plan) {
  std::map<std::string, std::string> values{{"PATH", "/usr/local/bin:/usr/bin:/bin"}, {"HOME", "/tmp"}};
  for (const std::string& setting : descriptor.environment()) {
    const size_t equals = setting.find('=');
    values[setting.substr(0, equals)] = setting.substr(equals + 1);
  }
  values["WICK_NODE"] = node;
  values.erase("WICK_CORES");  // The sandbox sets it.
  // Only with the network can a job use a login.
  if (descriptor.network()) values[kMountVariable] = mount_source(login.root);
  // What is started with its parent's environment is no part of that attempt or service.
  values.erase(kFenceVariable);
  values.erase("WICK_SERVICE_JOB");
  // The run service knows only attempts' fences, and a service asks it about its own.
  if (descriptor.network() && login.fence && login.fence->slot < kFirstSpawnedSlot)
    values[kFenceVariable] = fence_text(login);
  if (descriptor.service_job() != 0) values["WICK_SERVICE_JOB"] = std::to_string(descriptor.service_job());
  for (const auto& [name, value] : values) plan.add_environment()->append(name).append("=").append(value);
}

}  // namespace

Result<Order> read_order(const proto::Descriptor& descriptor, const std::string& node,
                         std::optional<Fence> fence) {
  WICK_TRY(check_descriptor(descriptor));
  Order order;
  const bool is_led = descriptor.has_by_lead();
  order.login.root =
      WICK_TRY(Capability::from_wire(is_led ? descriptor.by_lead().owners_root() : descriptor.root()));
  if (is_led) order.login.leads_root = WICK_TRY(Capability::from_wire(descriptor.by_lead().leads_root()));
  order.login.file_pass = WICK_TRY(Capability::from_wire(descriptor.file_pass()));
  order.login.fence = fence;
  order.login.processor = node;
  order.login.locks = [claims = std::vector(descriptor.locks().begin(), descriptor.locks().end())] {
    return claims;
  };
  order.network = descriptor.network();
  order.time_limit = std::chrono::milliseconds(std::min(descriptor.time_limit_ms(), kLongestTimeLimitMs));
  order.grace = std::chrono::milliseconds(descriptor.grace_ms());
  order.plan.set_grace_ms(descriptor.grace_ms());
  order.input = descriptor.input();
  order.input_open = descriptor.input_open();
  order.whole_output = descriptor.whole_output();
  for (const std::string& path : descriptor.outputs()) {
    // It may be written as the command's own arguments are.
    const std::string name = is_within(path, "/wick") ? rebased(path, "/wick", "/").string() : path;
    order.outputs.push_back(name.starts_with('/') ? name : descriptor.directory() + "/" + name);
  }

  *order.plan.mutable_arguments() = descriptor.arguments();
  add_environment(descriptor, node, order.login, order.plan);
  order.plan.set_directory(normal_path(descriptor.directory()));
  if (descriptor.has_origin()) *order.plan.mutable_origin() = descriptor.origin();
  *order.plan.mutable_mounts() = descriptor.mounts();
  if (can_show_mount_at(descriptor.alias())) {
    proto::MountedFolder& mount = *order.plan.add_mounts();
    mount.set_folder(descriptor.alias());
    mount.set_shows(normal_path(descriptor.alias_of()));
  }
  order.plan.set_intended_program(descriptor.intended_program());
  order.plan.set_umask(descriptor.has_umask() ? descriptor.umask() : kUsualUmask);
  if (descriptor.has_owner()) *order.plan.mutable_owner() = descriptor.owner();
  *order.plan.mutable_resource_limits() = descriptor.resource_limits();
  order.plan.set_real_identity(descriptor.real_identity());
  order.plan.set_licence_servers(descriptor.licence_servers());
  order.plan.set_one_stream(descriptor.one_stream());
  order.plan.set_network(order.network);
  order.plan.set_cores(descriptor.cores());
  order.plan.set_memory(descriptor.memory());
  order.plan.set_gpus(descriptor.gpus());
  return order;
}

}  // namespace wick::process
