// A client of a simulated cluster does its usual work while the replies are spoilt. It may be misled, but it
// must not stop or hang, and a file whose true description it holds must read right or fail.
#include "client/connect/admin.h"
#include "client/locate/locator.h"
#include "client/names/name_cache.h"
#include "client/names/name_check.h"
#include "fuzz/lying_kernel.h"
#include "fuzz/targets.h"
#include "kernel/wire/wire.h"
#include "support/sim_cluster.h"
#include "wick/processes.h"
#include "wick/user_service.h"

namespace wick::fuzz {
namespace {

using test::must;

constexpr std::array<size_t, 3> kFileSizes{5, 20'000, 600'000};

// What an honest client has prepared.
struct Scene {
  std::vector<File> files;
  Capability job;
};

struct Victim {
  Client client;
  const Scene& scene;
  Dice& dice;

  Target path(std::vector<std::string> names) const { return {client.login.root, std::move(names)}; }
  Target some_file() const { return path({"tree", std::to_string(dice.among(kFileSizes))}); }
  Target fresh() const { return path({"new" + std::to_string(dice.below(4))}); }
};

Result<void> discard_output(const proto::Attempt& /*attempt*/, Stream /*stream*/, std::string_view /*text*/) {
  return {};
}

Result<Entry> save(const Client& client, const Target& target, size_t size) {
  const auto draft = Files(client).draft();
  WICK_TRY(draft->write(0, std::string(size, 'd')));
  Entry entry = WICK_TRY(Names(client).save(target, WICK_TRY(draft->upload())));
  draft->saved_as(entry.file());
  return entry;
}

Result<void> read_known_file(Victim& victim) {
  const File& file = victim.dice.among(victim.scene.files);
  const size_t offset = victim.dice.below(file.size);
  const Bytes bytes = WICK_TRY(Files(victim.client).read(file, offset, file.size));
  WICK_CHECK(bytes.view() == std::string(file.size - offset, 'd'));
  return {};
}

Result<void> read_by_name(Victim& victim) {
  Files files(victim.client);
  const Entry entry = WICK_TRY(Names(victim.client).lookup(victim.some_file()));
  const File file = victim.dice.one_in(2) ? entry.file() : WICK_TRY(files.open(entry.capability));
  files.prefetch({&file, 1});
  WICK_TRY(files.read(file, 0, 1 << 20));
  WICK_TRY(files.servers(file.capability));
  WICK_TRY(files.space());
  return {};
}

Result<void> write_file(Victim& victim) {
  Files files(victim.client);
  const File file = WICK_TRY(save(victim.client, victim.fresh(), victim.dice.among(kFileSizes))).file();
  const auto draft = files.draft(&file);
  WICK_TRY(draft->write(2, "edit"));
  WICK_TRY(files.commit(WICK_TRY(draft->upload())));
  return {};
}

Result<void> look_through_cache(Victim& victim) {
  NameCache& cache = victim.client.session.name_cache();
  const Capability tree = WICK_TRY(Names(victim.client).lookup(victim.path({"tree"}))).capability;
  for (int count = 0; count < 12; ++count) {
    std::ignore = cache.lookup(victim.client, tree, victim.some_file().names.back());
    if (victim.dice.one_in(3)) std::ignore = cache.list_page(victim.client, tree, "");
    if (victim.dice.one_in(6)) std::ignore = Names(victim.client).symlink({tree, {"link"}}, "a");
    victim.client.session.loop().sleep_for(30ms);
  }
  return {};
}

Result<void> change_names(Victim& victim) {
  Names names(victim.client);
  Target target = victim.fresh();
  std::ignore = names.reserve(target);
  std::ignore = names.mkdir_with_parents({target.start, {target.names[0], "below"}});
  std::ignore = names.rename(target, victim.fresh());
  std::ignore = names.remove_tree(target);
  std::ignore = names.history(target);
  std::ignore = names.restore_tree(target);
  std::ignore = names.revoke(target);
  return names.forget(target, true);
}

Result<void> walk_tree(Victim& victim) {
  std::ignore = Names(victim.client).seal(victim.path({"tree"}), victim.fresh());
  std::ignore =
      check_names(victim.client, victim.path({"tree"}), {.read_files = true}, [](const NameProblem&) {});
  return Names(victim.client).list(victim.path({"tree"}), [](const Entry&) { return Result<void>(); });
}

Result<void> run_job(Victim& victim) {
  Jobs jobs(victim.client);
  const Capability job = WICK_TRY(jobs.submit({.arguments = {"cat"}, .input = "text"}, {.foreground = true}));
  std::ignore = jobs.follow(job, discard_output, victim.client.deadline());
  WICK_TRY(jobs.result(job, victim.client.deadline()));
  return {};
}

Result<void> inspect_jobs(Victim& victim) {
  Jobs jobs(victim.client);
  const Capability& job = victim.scene.job;
  std::ignore = jobs.list(10);
  std::ignore = jobs.pool();
  std::ignore = jobs.processes(job);
  std::ignore = jobs.tasks(job, true, [](const proto::TaskPage&) { return Result<void>(); });
  std::ignore = jobs.result(job, victim.client.deadline());
  return jobs.logs(job, discard_output);
}

Result<void> use_processor(Victim& victim) {
  Processes processes(victim.client);
  const Capability segment = WICK_TRY(processes.create_segment("p0", 4096));
  std::ignore = processes.read(segment, 0, 4096);
  const Capability process = WICK_TRY(processes.spawn("p0", {.arguments = {"cat"}, .input = "text"}));
  std::ignore = processes.wait(process, victim.client.deadline());
  return processes.logs(process, false, discard_output);
}

Result<void> serve(Victim& victim) {
  const auto service = WICK_TRY(UserService::open(victim.client, Secret{1}));
  const Capability object = WICK_TRY(service->capability(1));
  Threads serving(victim.client.session.loop());
  serving.spawn([&] {
    std::ignore = service->serve(
        [](uint64_t, Rights, uint16_t, const Bytes& payload) { return Result<Bytes>(payload); });
  });
  WICK_TRY(call_handler(victim.client.session.kernel(), object, 1, Bytes("x"), victim.client.deadline()));
  return {};
}

Result<void> administer(Victim& victim) {
  std::ignore = victim.client.session.locator().refresh(victim.client.deadline());
  Admin admin = WICK_TRY(Admin::of(victim.client));
  std::ignore = admin.add_account("user", {ObjectKind::file_pass});
  WICK_TRY(admin.accounts());
  return {};
}

constexpr std::array kErrands{read_known_file, read_by_name, write_file, look_through_cache,
                              change_names,    walk_tree,    run_job,    inspect_jobs,
                              use_processor,   serve,        administer};

Scene prepare(const Client& client) {
  Scene scene;
  must(Names(client).mkdir_with_parents({client.login.root, {"tree", "below"}}));
  for (const size_t size : kFileSizes) {
    scene.files.push_back(
        must(save(client, {client.login.root, {"tree", std::to_string(size)}}, size)).file());
  }
  scene.job = must(Jobs(client).submit({.arguments = {"cat"}, .input = "text"}, {.frames = "1-3"}));
  must(Jobs(client).wait(scene.job));
  return scene;
}

}  // namespace

// Each three bytes of the input choose an errand, and seed the lies that a new session meets in it.
void check_replies(std::string_view input) {
  test::SimCluster cluster(1, {.processors = 1, .workstations = 0});
  bool ended = false;
  cluster.run([&] {
    const Scene scene = prepare(cluster.client());
    Lies lies;
    lies.messages.learn_bytes("name", "below");
    lies.messages.learn_bytes("capability", cluster.login().root.wire());
    for (kernel::Reader reader(input); reader.rest().size() >= 3;) {
      const auto errand = kErrands[reader.number<uint8_t>() % kErrands.size()];
      lies.dice = Dice(reader.number<uint16_t>());
      const auto session = open_deceived_session(cluster.loop(), cluster.address(), lies);
      Victim victim{{*session, cluster.login(), 1s}, scene, lies.dice};
      lies.left = 0;
      if (!lies.dice.one_in(6)) must(session->locator().map(kNever));
      Threads worker(cluster.loop());
      worker.spawn([&] {
        for (int round = 0; round < 3; ++round) {
          lies.left = 1 + static_cast<int>(lies.dice.below(3));
          std::ignore = errand(victim);
        }
      });
      WICK_CHECK(worker.join(cluster.loop().now() + 2min));
    }
    ended = true;
  });
  WICK_CHECK(ended);
}

}  // namespace wick::fuzz
