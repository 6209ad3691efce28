// `wick doctor`: checks this machine, and its way to each server and to one processor. Every check says what
// it found or what to do.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <fstream>
#include <sstream>

#include "cli/command.h"
#include "cli/output.h"
#include "client/connect/connect.h"
#include "client/jobs/jobs_calls.h"
#include "client/locate/locator.h"
#include "node/local/deployed.h"
#include "node/local/node_folders.h"
#include "node/monitor.h"
#include "platform/socket.h"
#include "protocol/outage.h"
#include "protocol/run.wick.h"
#include "servers/process/sandbox/launcher.h"
#include "wick/jobs.h"
#include "wick/names.h"

namespace wick::cli {
namespace {

using Finding = Result<std::string>;

constexpr int kWantedBuffer = 4 << 20;
constexpr uint64_t kWantedNeighbours = 16384;
constexpr int kWantedMtu = kSafeDatagram + 28;  // The IPv4 and UDP headers.
constexpr size_t kLargeRequest = 16 << 10;

class Report {
 public:
  void add(const std::string& check, const Finding& finding) {
    const std::string& detail = finding ? *finding : finding.error().message;
    checks_.push_back({{"check", check}, {"ok", finding.has_value()}, {"detail", detail}});
    text_ += fmt::format("{:<5}{:<18}{}\n", finding ? "ok" : "FAIL", printable(check), printable(detail));
    failed_ |= !finding;
  }

  Result<void> print(Command& command) const {
    if (failed_) command.exit_with(kExitError);
    return command.json() ? print_json(checks_) : write_out(text_);
  }

 private:
  Json checks_ = Json::array();
  std::string text_;
  bool failed_ = false;
};

Finding check_fuse() {
  if (Descriptor(::open("/dev/fuse", O_RDWR | O_CLOEXEC))) return "/dev/fuse can be opened";
  const char* cure = errno == EACCES ? "run `chmod 666 /dev/fuse` as root"
                                     : "pass the device to the container, or run `modprobe fuse` as root";
  return fail(Code::io, fmt::format("mounts and jobs cannot open /dev/fuse; {}", cure));
}

Finding check_namespaces() {
  WICK_TRY(process::check_sandbox());
  return "a job's sandbox can be built";
}

Finding check_buffers() {
  const Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  int size = kWantedBuffer;
  socklen_t length = sizeof size;
  if (::setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUFFORCE, &size, length) != 0) {
    ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &size, length);
  }
  ::getsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &size, &length);
  // Linux reports twice what it granted.
  if (size / 2 >= kWantedBuffer) return fmt::format("a socket can hold {}", size_text(size / 2));
  return fail(Code::io, fmt::format("a socket can hold only {0}, which slows large transfers; as root, run "
                                    "`sysctl net.core.rmem_max={1} net.core.wmem_max={1}`",
                                    size_text(size / 2), kWantedBuffer));
}

// Linux drops packets to any further machine on the local network once this table is full.
Finding check_neighbours() {
  uint64_t limit = 0;
  if (!(std::ifstream("/proc/sys/net/ipv4/neigh/default/gc_thresh3") >> limit))
    return "the table is the host's, so check there too";
  // A heading is followed by a line for each core, which begins with the table's size and ends with its
  // overflows.
  std::ifstream figures("/proc/net/stat/arp_cache");
  uint64_t entries = 0;
  bool has_overflowed = false;
  std::string line;
  for (std::getline(figures, line); std::getline(figures, line);) {
    std::istringstream(line) >> std::hex >> entries;
    has_overflowed |= !line.ends_with(" 00000000");
  }
  if (limit >= kWantedNeighbours || (!has_overflowed && entries < limit * 3 / 4))
    return fmt::format("Linux knows {} machines, and has room for {}", entries, limit);
  return fail(Code::io,
              fmt::format("Linux has room for only {0} machines, which is {1}; as root, run `sysctl "
                          "net.ipv4.neigh.default.gc_thresh2={2} net.ipv4.neigh.default.gc_thresh3={3}`",
                          limit, has_overflowed ? "too few" : "nearly used up", kWantedNeighbours / 2,
                          kWantedNeighbours));
}

Finding check_privacy(const Folder& folder) {
  std::vector<Path> secrets{environment("WICK_LOGIN").value_or(folder.login())};
  for (const ListedNode& node : WICK_TRY(list_nodes(folder))) secrets.push_back(folder.identity(node.name));
  for (const Path& path : secrets) {
    struct stat status = {};
    if (::stat(path.c_str(), &status) == 0 && (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
      return fail(Code::denied,
                  fmt::format("other users can read a secret; run `chmod 600 {}`", path.string()));
    }
  }
  return "only their owner can read the keys and the login";
}

Finding check_server(Kernel& kernel, const proto::ServerRecord& server, Duration patience) {
  const Address address = Address::unpack(server.address());
  const int mtu = WICK_TRY(route_to(address)).mtu;
  if (mtu < kWantedMtu) {
    return fail(Code::io, fmt::format("the route to {} has an MTU of {}, and Wick needs {}", address.text(),
                                      mtu, kWantedMtu));
  }
  Loop& loop = kernel.loop();
  const Capability monitor = monitor_at(kernel, WICK_TRY(Port::from_wire(server.port())), address);
  const proto::MonitorStub stub(kernel);
  const Instant settled_by = loop.now() + patience;
  auto status = WICK_TRY(stub.status(monitor, {}, {settled_by}));
  // A leadership that is changing hands is no fault.
  while (!status.waiting_for().empty() && loop.now() < settled_by) {
    loop.sleep_for(50ms);
    status = WICK_TRY(stub.status(monitor, {}, {loop.now() + patience}));
  }
  const Instant asked = loop.now();
  if (!stub.status(monitor, {},
                   {.deadline = asked + patience, .bulk = Bytes(std::string(kLargeRequest, '\0'))})) {
    return fail(Code::io,
                fmt::format("small packets reach {}, but full ones do not; raise the MTU on the way to {}",
                            address.text(), kWantedMtu));
  }
  if (!status.waiting_for().empty())
    return fail(Code::unavailable, "it answers, but waits for " + status.waiting_for());
  return fmt::format("{} answers in {:.1f} ms; version {}", address.text(), (loop.now() - asked) / 1.0ms,
                     status.version());
}

Finding check_login(Session& session, const Result<ClientSettings>& settings, Duration patience) {
  const Client client{session, WICK_TRY(settings).login, patience};
  WICK_TRY(object::info(session.kernel(), client.login.root, client.deadline()));
  WICK_TRY(object::info(session.kernel(), client.login.run_pass, client.deadline()));
  return "the cluster accepts it";
}

// Clients call processors themselves, for a job's input and live output.
Finding check_processor(const Client& client) {
  const proto::PoolStatus pool = WICK_TRY(Jobs(client).pool());
  const auto chosen = std::ranges::find_if(pool.processors(), [](const proto::ProcessorStatus& each) {
    return each.state() != proto::ProcessorStatus::DOWN && each.state() != proto::ProcessorStatus::SILENT;
  });
  if (chosen == pool.processors().end()) return "none is up to be called";
  Kernel& kernel = client.session.kernel();
  proto::ProcessorName name;
  name.set_name(chosen->name());
  const auto access = WICK_TRY(
      proto::RunStub(kernel).find_processor(client.login.run_pass, name, WICK_TRY(via_run_group(client))));
  const Capability server = WICK_TRY(Capability::from_wire(access.capability()));
  const Address address = Address::unpack(access.address());
  kernel.hint(server.port, address);
  // A refusal also shows that the processor can be reached.
  if (const auto info = object::info(kernel, server, client.deadline()); info || !is_outage(info.error()))
    return fmt::format("{} answers at {}", chosen->name(), address.text());
  return fail(Code::unavailable,
              fmt::format("the servers hear {0}, but this machine cannot call it at {1}; allow "
                          "UDP from clients to processors",
                          chosen->name(), address.text()));
}

// Adds a check for each server, and returns the finding on the cluster as a whole.
Finding check_cluster(Command& command, Report& report) {
  const Duration patience = command.given_timeout().value_or(3s);
  const auto settings = read_client_settings(command.folder());
  const ClusterAddress cluster =
      settings ? settings->cluster : WICK_TRY(read_cluster_address(command.folder()));
  const auto session = WICK_TRY(Session::open(
      command.loop(), cluster, {.pass = settings ? std::optional(settings->login.file_pass) : std::nullopt}));
  const auto map = WICK_TRY(session->locator().map(command.loop().now() + patience));

  std::vector<proto::ServerRecord> servers(map->servers().begin(), map->servers().end());
  std::erase_if(servers, [](const auto& server) { return server.state() == proto::ServerRecord::GONE; });
  std::vector<Finding> findings(servers.size());
  WICK_TRY(parallel_for(command.loop(), servers.size(), servers.size(), [&](size_t index) -> Result<void> {
    findings[index] = check_server(session->kernel(), servers[index], patience);
    return {};
  }));
  for (size_t index = 0; index < servers.size(); ++index)
    report.add("server " + servers[index].name(), findings[index]);
  if (settings || is_present(command.folder().login()) || environment("WICK_LOGIN"))
    report.add("login", check_login(*session, settings, patience));
  if (settings) report.add("processor", check_processor({*session, settings->login, patience}));
  if (servers.size() >= 3) return fmt::format("{} servers", servers.size());
  return fail(Code::unavailable, "it cannot bear a failure until it has three servers; see `wick ticket`");
}

}  // namespace

Result<void> doctor_command(Command& command) {
  command.parse();
  Report report;
  report.add("fuse", check_fuse());
  report.add("namespaces", check_namespaces());
  report.add("socket buffers", check_buffers());
  report.add("neighbours", check_neighbours());
  report.add("secrets", check_privacy(command.folder()));
  const Folder& folder = command.folder();
  if (!is_present(folder.settings()) && !is_present(folder.login()) && !environment("WICK_LOGIN")) {
    report.add("cluster", fmt::format("none in {} yet", folder.path.string()));
    return report.print(command);
  }
  return command.on_loop([&] {
    report.add("cluster", check_cluster(command, report));
    return report.print(command);
  });
}

}  // namespace wick::cli
