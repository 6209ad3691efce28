// A real client that looks one name up whenever it is told to, for tests that move servers under a crowd.
//
//   follower NODE PATH
//   follower              prints how many requests the running servers' locate service has had
//
// SIGUSR1 starts a lookup, and SIGUSR2 only asks for a report. Each is answered by one line:
//
//   NODE WHAT SECONDS QUERIES WATCHES
//
// WHAT is `report`, the entry's version or an error's code, and SECONDS is the monotonic clock. The last two
// count the locate queries and the renewals of the map's watch so far. It also looks the name up at its
// start.
#include <fmt/format.h>

#include <csignal>

#include "admin/observer.h"
#include "node/local/node_process.h"
#include "wick/connection.h"
#include "wick/names.h"

namespace wick {
namespace {

void say(Loop& loop, std::string_view node, std::string_view what) {
  const std::chrono::duration<double> now = std::chrono::steady_clock::now().time_since_epoch();
  fmt::print("{} {} {} {} {}\n", node, what, now.count(), loop.counter("locate_queries_total"),
             loop.counter("locate_watches_total"));
  WICK_CHECK(std::fflush(stdout) == 0);
}

Result<Entry> look_up(Client& client, const std::string& path) {
  Names names(client);
  return names.lookup(WICK_TRY(names.target(path)));
}

void follow(const std::string& node, const std::string& path) {
  sigset_t orders;
  sigemptyset(&orders);
  for (const int order : {SIGUSR1, SIGUSR2}) sigaddset(&orders, order);
  pthread_sigmask(SIG_BLOCK, &orders, nullptr);
  const auto connection = Connection::open({.node = node, .timeout = 10min}).value();
  Client& client = connection->client();
  for (int order = SIGUSR1;; sigwait(&orders, &order)) {
    connection->background().run([&] {
      if (order == SIGUSR2) return say(client.session.loop(), node, "report");
      client.session.background().spawn([&] {
        const auto entry = look_up(client, path);
        say(client.session.loop(), node,
            entry ? std::to_string(entry->version) : std::string(code_name(entry.error().code)));
      });
    });
  }
}

int64_t count_requests(LinuxLoop& loop) {
  const Folder folder = Folder::choose({});
  std::vector<ListedNode> servers = list_nodes(folder).value();
  std::erase_if(servers, [&](const ListedNode& node) {
    return node.role != Role::server || !node_pid(folder, node.name);
  });
  int64_t requests = 0;
  for (const auto& answer : Observer::open(loop, folder)->counters(servers, 10s)) {
    for (const auto& counter : answer.value().counters()) {
      if (counter.name() == "locate_requests_total") requests += counter.value();
    }
  }
  return requests;
}

}  // namespace
}  // namespace wick

int main(int count, char** arguments) {
  if (count == 3) wick::follow(arguments[1], arguments[2]);
  const auto loop = wick::LinuxLoop::create();
  loop->run([&] { fmt::print("{}\n", wick::count_requests(*loop)); });
}
