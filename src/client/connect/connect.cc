// Gathers what a client needs from the folder's files.
#include "client/connect/connect.h"

#include <fmt/format.h>

#include "client/connect/faults.h"
#include "client/connect/fence_variable.h"
#include "client/connect/machine_memory.h"
#include "client/connect/point_file.h"
#include "client/connect/seeds.h"
#include "client/connect/settings.h"
#include "client/connect/text.h"
#include "client/locate/locator.h"

namespace wick {
namespace {

Result<LoginFile> read_login(const Path& path) {
  auto login = read_toml<LoginFile>(path);
  if (login || login.error().code != Code::not_found) return login;
  return fail(Code::denied,
              fmt::format("there is no login at {}; put the file that `wick user add` made for you "
                          "there, or name it with $WICK_LOGIN",
                          path.string()));
}

std::string usual_node(const Folder& folder, const Settings& settings) {
  if (const auto node = own_node(folder, settings)) return *node;
  if (!is_made_by_up(folder)) return {};
  for (const char role : {'w', 's'}) {
    for (size_t index = 0;; ++index) {
      std::string name = fmt::format("{}{}", role, index);
      if (is_present(folder.node_file(name))) return name;
      if (!is_present(folder.expelled_mark(name))) break;
    }
  }
  return "s0";
}

}  // namespace

Result<ClientSettings> read_client_settings(const Folder& folder, const std::optional<std::string>& node) {
  const Path login_path = environment("WICK_LOGIN").value_or(folder.login());
  const bool only_login = !is_present(folder.settings()) && is_present(login_path);
  const Settings settings = only_login ? Settings() : WICK_TRY(read_settings(folder));
  const LoginFile file = WICK_TRY(read_login(login_path));
  if (!only_login && file.cluster != settings.cluster) {
    return fail(Code::denied, fmt::format("{} is a login for another cluster than the one in {}",
                                          login_path.string(), folder.path.string()));
  }

  ClientSettings client{.seed_names = only_login ? file.seeds : settings.seeds, .login = file.login};
  client.cluster =
      WICK_TRY(find_cluster(file.cluster, only_login ? Folder{kSystemFolder} : folder, client.seed_names));
  if (const auto job = environment("WICK_SERVICE_JOB")) WICK_TRY(read_number(*job, client.login.service_job));
  if (const auto fence = environment(kFenceVariable)) WICK_TRY(read_fence(*fence, client.login));
  // A job has its processor's name in that variable, but no folder that describes the node.
  const std::optional<std::string> named = only_login ? std::nullopt : environment("WICK_NODE");
  client.node = node.value_or(named.value_or(usual_node(folder, settings)));
  const uint32_t ip = client.node.empty() ? 0 : WICK_TRY(read_node_file(folder, client.node)).address.ip;
  // Only a node of a one-machine cluster must send from its own address. Any other uses whichever address it
  // has now.
  if (is_loopback(ip)) client.address.ip = ip;
  client.folder = folder;
  client.faults = faults_file(folder, client.address);
  return client;
}

Result<ClusterAddress> read_cluster_address(const Folder& folder) {
  const Settings settings = WICK_TRY(read_settings(folder));
  return find_cluster(settings.cluster, folder, settings.seeds);
}

Result<void> require_not_stopped(const Folder& folder) {
  if (!is_present(folder.stopped_mark())) return {};
  return fail(Code::unavailable,
              fmt::format("the cluster in {} is not running; start it with `wick up`", folder.path.string()));
}

Result<std::unique_ptr<Session>> open_session(LinuxLoop& loop, const ClientSettings& settings,
                                              SessionOptions options) {
  WICK_TRY(obey_faults(loop, settings.faults));
  options.address = settings.address;
  options.pass = settings.login.file_pass;
  if (settings.login.fence) options.attempt = settings.login.fence->epoch;
  options.name_cache_bytes = name_cache_for_this_machine();
  std::unique_ptr<Session> session = WICK_TRY(Session::open(loop, settings.cluster, options));
  if (!settings.folder.path.empty()) share_points(*session, settings.folder);
  session->locator().bear_witness();
  return session;
}

}  // namespace wick
