// Free processors fetch a program that keeps being run, before they are given a job of it.
#include "client/files/file_cache.h"
#include "mount/prefetch/profile_store.h"
#include "run/studio.h"
#include "wick/names.h"

namespace wick::test {
namespace {

constexpr uint64_t kSize = 4 * files::kChunkSize;

int64_t understudies(Studio& studio) { return studio.cluster.world().total("run_understudies_total"); }

std::string run_to_its_end(Studio& studio, const Command& command, const JobOptions& options = {}) {
  const JobResult result = must(studio.jobs().wait(must(studio.jobs().submit(command, options))));
  studio.sleep(5s);
  return result.node;
}

File save(Studio& studio, const std::string& name) {
  const Client client = studio.cluster.client();
  const std::unique_ptr<Draft> draft = Files(client).draft();
  must(draft->write(0, std::string(kSize, name.front())));
  return must(Names(client).save({client.login.root, {name}}, must(draft->upload()))).file();
}

// As if a job had read both files.
void teach_profile(Studio& studio, const Command& command) {
  mount::ChunkSet read;
  read.add({0, kSize});
  const mount::PathUse data = {"data", mount::Need::contents, std::make_shared<mount::ChunkSet>(read)};
  read.is_program = true;
  const mount::PathUse program = {"program", mount::Need::contents, std::make_shared<mount::ChunkSet>(read)};
  mount::Profile profile;
  profile.learn(std::array{&program, &data}, mount::Profile::UnseenNames::keep);
  studio.cluster.on("p0", [&](Client& client) {
    const auto keys = mount::ProfileStore::keys_of({.directory = "/", .arguments = command.arguments}, {});
    mount::ProfileStore(client.session, studio.cluster.config("p0").pool_pass).put(keys.back(), profile);
  });
}

bool has_cached(Studio& studio, const std::string& node, const File& file) {
  bool has = false;
  studio.cluster.on(node, [&](Client& client) {
    has = client.session.file_cache().fetcher.lacking(must(files::OpenFile::from(file)), 3,
                                                      files::kAllLeaves) == 0;
  });
  return has;
}

TEST(Understudies, TheNextProcessorHasTheProgramButNotTheDataAndHasRunNothing) {
  Studio::test_seeds({.processors = 6}, [](Studio& studio) {
    const File program = save(studio, "program");
    const File data = save(studio, "data");
    int runs = 0;
    const Command command = studio.command([&](Execution& run) {
      ++runs;
      return run.exit_after(1s);
    });
    teach_profile(studio, command);
    run_to_its_end(studio, command);
    EXPECT_EQ(understudies(studio), 0);
    std::string node;
    for (int round = 0; round < 3; ++round) node = run_to_its_end(studio, command);
    EXPECT_EQ(understudies(studio), 2);
    for (int round = 0; round < 4; ++round) {
      must(studio.jobs().drain(node));
      node = run_to_its_end(studio, command);
      EXPECT_TRUE(has_cached(studio, node, program)) << node;
      EXPECT_FALSE(has_cached(studio, node, data)) << node;
    }
    EXPECT_EQ(runs, 8);
  });
}

TEST(Understudies, AJobOfManyTasksHasNone) {
  Studio::test_seeds({.processors = 6}, [](Studio& studio) {
    const Command command = studio.command(lasting(1s));
    for (int round = 0; round < 2; ++round) run_to_its_end(studio, command, {.frames = "1-2"});
    EXPECT_EQ(understudies(studio), 0);
  });
}

}  // namespace
}  // namespace wick::test
