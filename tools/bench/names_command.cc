// `wick bench names`: the rate and latency of calls to the directories of a running cluster.
#include <fmt/format.h>

#include <algorithm>
#include <barrier>
#include <deque>

#include "cli/command.h"
#include "cli/output.h"
#include "tools/bench/client_threads.h"
#include "tools/bench/name_work.h"
#include "tools/bench/times.h"

namespace wick::cli {
namespace {

using namespace bench;

constexpr Duration kWarmUp = 300ms;
constexpr size_t kLeavesAtOnce = 6;  // For each thread.

struct Options {
  std::vector<std::string> works;
  size_t names = 24'000;
  size_t files = 24'000;
  size_t clients = 1024;
  size_t threads = 4;
  bool apart = false;
  Duration duration = 3s;
  std::optional<std::string> tree;
};

// A client with a socket and channels of its own.
struct Node {
  std::unique_ptr<Session> session;
  Client client;
};

class NamesBench {
 public:
  NamesBench(Command& command, const Options& options, ClientSettings settings)
      : command_(command), options_(options), settings_(std::move(settings)) {}

  Result<void> run(const Client& client, const Target& top) {
    for (size_t branch = 0; branch < NameTree::kBranches; ++branch) {
      tree_.branches.push_back(
          WICK_TRY(Names(client).mkdir_with_parents(top.child(std::to_string(branch)))).capability);
    }
    const Instant began = command_.loop().now();
    WICK_TRY(fill_tree());
    Json figures = {{"names", tree_.leaves.size() * NameTree::kLeafSize},
                    {"clients", options_.clients},
                    {"load_seconds", (command_.loop().now() - began) / 1.0s}};
    for (const std::string& name : options_.works) {
      const Json measured = WICK_TRY(measure(*std::ranges::find(name_works(), name, &NameWork::name)));
      figures[name] = measured;
      if (command_.json()) continue;
      WICK_TRY(
          print_line(fmt::format("{:8} {:8.0f} a second   p50 {:.3f} ms   p99 {:.3f} ms   longest {:.1f} ms",
                                 name, double{measured["per_second"]}, double{measured["p50_ms"]},
                                 double{measured["p99_ms"]}, double{measured["longest_ms"]})));
    }
    return command_.json() ? print_json(figures) : Result<void>();
  }

 private:
  Result<void> on_threads(const std::function<Result<void>(const Result<Client>&, size_t thread)>& body) {
    return on_client_threads(command_.loop(), settings_, command_.timeout(), options_.threads, body);
  }

  // How many of `count` things, dealt out in turn, go to the thread.
  size_t share(size_t count, size_t thread) const {
    return (count + options_.threads - 1 - thread) / options_.threads;
  }

  Result<void> fill_tree() {
    tree_.leaves_with_files = options_.files / NameTree::kLeafSize;
    tree_.leaves.resize((options_.names + NameTree::kLeafSize - 1) / NameTree::kLeafSize);
    return on_threads([&](const Result<Client>& connected, size_t thread) -> Result<void> {
      const Client client = WICK_TRY(connected);
      return parallel_for(client.session.loop(), share(tree_.leaves.size(), thread), kLeavesAtOnce,
                          [&](size_t turn) -> Result<void> {
                            const size_t leaf = turn * options_.threads + thread;
                            tree_.leaves[leaf] = WICK_TRY(fill_leaf(client, tree_, leaf));
                            return {};
                          });
    });
  }

  Result<std::vector<NameCall>> start_clients(const NameWork& work, const Result<Client>& client,
                                              size_t thread, std::deque<Node>& nodes) {
    if (!client) return fail(client.error());
    std::vector<NameCall> calls(share(options_.clients, thread));
    WICK_TRY(parallel_for(client->session.loop(), calls.size(), 64, [&](size_t turn) -> Result<void> {
      const Client* caller = &*client;
      if (options_.apart) {
        auto session =
            WICK_TRY(Session::open(client->session.loop(), settings_.cluster,
                                   {.address = settings_.address, .pass = client->login.file_pass}));
        const Client own{*session, client->login, client->timeout};
        caller = &nodes.emplace_back(std::move(session), own).client;
      }
      calls[turn] = WICK_TRY(work.start(*caller, tree_, turn * options_.threads + thread));
      return {};
    }));
    return calls;
  }

  Result<Json> measure(const NameWork& work) {
    std::vector<Times> times(options_.threads);
    std::barrier ready(static_cast<ptrdiff_t>(options_.threads));
    WICK_TRY(on_threads([&](const Result<Client>& client, size_t thread) -> Result<void> {
      std::deque<Node> nodes;
      auto calls = start_clients(work, client, thread, nodes);
      if (!calls) {
        ready.arrive_and_drop();
        return fail(calls.error());
      }
      Loop& loop = client->session.loop();
      loop.offload([&] { ready.arrive_and_wait(); });
      const Instant start = loop.now() + kWarmUp;
      return parallel_for(loop, calls->size(), calls->size() + 1, [&](size_t turn) -> Result<void> {
        for (Instant sent = loop.now(); sent < start + options_.duration; sent = loop.now()) {
          WICK_TRY((*calls)[turn]());
          if (sent >= start) times[thread].push_back(loop.now() - sent);
        }
        return {};
      });
    }));
    const SortedTimes all(times);
    if (all.count() == 0)
      return fail(Code::timeout, "no call was made in that time: give a longer --duration");
    return Json{{"per_second", static_cast<double>(all.count()) / (options_.duration / 1.0s)},
                {"p50_ms", all.percentile_ms(50)},
                {"p99_ms", all.percentile_ms(99)},
                {"longest_ms", all.percentile_ms(100)}};
  }

  Command& command_;
  const Options& options_;
  ClientSettings settings_;
  NameTree tree_;
};

void check_options(const Command& command, Options& options) {
  if (options.works.empty()) options.works = {"lookups", "changes"};
  for (const std::string& name : options.works) {
    if (std::ranges::find(name_works(), name, &NameWork::name) == name_works().end()) {
      command.wrong_usage("--work must be lookups, changes, links, renames, publishes or moves");
    }
  }
  if (options.names < 1 || options.names > 1'000'000'000)
    command.wrong_usage("--names must be from 1 to 10^9");
  if (options.clients < 1 || options.clients > 16'384)
    command.wrong_usage("--clients must be from 1 to 16384");
  if (options.threads < 1 || options.threads > 64) command.wrong_usage("--threads must be from 1 to 64");
  if (options.duration < 100ms || options.duration > 2min)
    command.wrong_usage("--duration must be from 0.1s to 2m");
}

}  // namespace

Result<void> bench_names_command(Command& command) {
  Options options;
  command.option(
      "--work", options.works,
      "lookups (uncached) and changes (conditional) by default; also links and renames (across groups), "
      "and of folders, publishes (within a shot) and moves (across groups)");
  command.option("--names", options.names, "how many names the lookups choose among");
  command.option("--files", options.files, "how many of those are small files; the rest are symlinks");
  command.option("--clients", options.clients, "how many calls are in progress at once");
  command.flag("--apart", options.apart, "give each of them a socket of its own, as separate machines have");
  command.option("--threads", options.threads, "how many cores make the calls");
  command.option("--duration", options.duration, "of each kind of work");
  command.option("--tree", options.tree,
                 "keep the files in this directory, and use those that are there already");
  command.parse();
  check_options(command, options);
  return command.with_client([&](Client& client) -> Result<void> {
    Names names(client);
    const Target top = WICK_TRY(names.target(
        options.tree.value_or(fmt::format("/bench-names-{:08x}", command.loop().random_below(UINT32_MAX)))));
    const Result<void> measured =
        NamesBench(command, options, WICK_TRY(read_client_settings(command.folder()))).run(client, top);
    const Result<void> removed = options.tree ? Result<void>() : names.remove_tree(top);
    return measured ? removed : measured;
  });
}

}  // namespace wick::cli
