// Days of steady churn, in the simulator: `bench_days HOURS` prints the heap of the whole cluster, whose
// disks are in memory too. Each job comes from a new session, and leaves a folder that is removed again. One
// server and one processor restart three times an hour, and the others never do.
#include <fmt/format.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "client/names/name_cache.h"
#include "support/sim_cluster.h"
#include "wick/jobs.h"
#include "wick/names.h"

namespace wick::test {
namespace {

constexpr Duration kJobGap = 2s;
constexpr Duration kRestartGap = 20min;

void save(const Client& client, const std::string& path) {
  const auto draft = Files(client).draft();
  must(draft->write(0, path + std::string(20'000, 'x')));
  must(Names(client).save(must(Names(client).target(path)), must(draft->upload())));
}

int convert(process::FakeProcess& process) {
  Client& client = process.client();
  NameCache& names = client.session.name_cache();
  const std::string& name = process.plan().arguments(1);
  const Capability folder = must(names.lookup(client, client.login.root, name)).value->capability;
  const File input = must(names.lookup(client, folder, "in")).value->file();
  must(Files(client).read(input, 0, input.size));
  save(client, "/" + name + "/out");
  return 0;
}

void launch(SimCluster& cluster, const std::string& name) {
  const auto session =
      must(Session::open(cluster.loop(), cluster.address(), {.pass = cluster.login().file_pass}));
  const Client client{*session, cluster.login()};
  must(Names(client).mkdir({client.login.root, {name}}));
  save(client, "/" + name + "/in");
  const Capability job = must(Jobs(client).submit({{"convert", name}}, {.foreground = true}));
  WICK_CHECK(must(Jobs(client).wait(job)).status == 0);
  must(Names(client).remove_tree({client.login.root, {name}}));
}

void churn(int64_t hours) {
  SimCluster cluster(1, {.processors = 2, .settings = {.retention = 1min, .job_memory = 10min}});
  cluster.commands()["convert"] = convert;
  const auto body = [&] {
    cluster.world().network().loss = 0.02;
    const Instant start = cluster.loop().now();
    for (Duration time = kJobGap; time <= hours * 1h; time += kJobGap) {
      cluster.loop().sleep_until(start + time);
      launch(cluster, std::to_string(time / kJobGap));
      if (time % kRestartGap != 0s) continue;
      if (time % 1h == 0s) {
        const struct mallinfo2 heap = mallinfo2();
        fmt::print("hour {}: {} KiB, of which {} are cached files; {} channels\n", time / 1h,
                   (heap.uordblks + heap.hblkhd) >> 10, cluster.world().total("file_cache_bytes") >> 10,
                   cluster.world().total("kernel_server_channels"));
        std::fflush(stdout);
      }
      for (const char* node : {"s1", "p1"}) cluster.restart(node);
      cluster.wait_until_serving();
    }
  };
  cluster.run(body, (hours + 1) * 1h);
}

}  // namespace
}  // namespace wick::test

int main(int argc, char** argv) {
  spdlog::set_level(spdlog::level::warn);
  wick::test::churn(argc > 1 ? std::strtol(argv[1], nullptr, 10) : 48);
}
