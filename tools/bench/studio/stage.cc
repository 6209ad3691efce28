#include "tools/bench/studio/stage.h"

#include <fmt/format.h>

#include "cli/file_transfer.h"
#include "client/connect/admin.h"
#include "tools/bench/name_work.h"
#include "wick/service.h"
#include "wick/threads.h"

namespace wick::bench {
namespace {

constexpr size_t kBareFiles = 1024;
constexpr size_t kWidth = 32;

Result<void> add_user(const Client& client, const std::string& show, Stage& stage) {
  Names names(client);
  const std::string name = fmt::format("{}-user{}", stage.path.substr(1), stage.users.size());
  const std::string home = stage.path + "/homes/" + name;
  const Capability root = WICK_TRY(names.mkdir_with_parents(WICK_TRY(names.target(home)))).capability;
  const auto passes =
      WICK_TRY(WICK_TRY(Admin::of(client)).add_account(name, {ObjectKind::file_pass, ObjectKind::run_pass}));
  stage.users.push_back({name, {root, passes.at(0), passes.at(1)}});

  if (stage.archive) WICK_TRY(names.link({root, {kArchiveFolder}}, *stage.archive));
  const auto share = [&](const std::string& folder, Rights rights) -> Result<void> {
    const Entry entry = WICK_TRY(names.lookup(WICK_TRY(names.target(stage.path + "/" + folder))));
    const Capability given =
        WICK_TRY(object::restrict(client.session.kernel(), entry.capability, rights, client.deadline()));
    WICK_TRY(names.link({root, {folder}}, given));
    return {};
  };
  WICK_TRY(share(show, kRead | kWrite));
  return share(kSoftwareFolder, kRead);
}

}  // namespace

Result<void> set_stage(const Client& client, const Workload& workload, const std::filesystem::path& libraries,
                       Stage& stage) {
  Loop& loop = client.session.loop();
  Names names(client);
  const std::string path = fmt::format("/studio-{:012x}", loop.random_below(uint64_t{1} << 48));
  const Target target = WICK_TRY(names.target(path));
  WICK_TRY(names.mkdir(target));
  stage.path = path;
  {
    cli::Progress progress(loop);
    WICK_TRY(cli::put_tree(client, libraries, target, progress));
  }
  for (const std::string& show : workload.show_of_user) WICK_TRY(add_user(client, show, stage));
  return parallel_for(loop, kBareFiles, kWidth, [&](size_t index) -> Result<void> {
    File file = WICK_TRY(Files(client).create(Bytes(std::string(index + 1, 'x'))));
    stage.files.push_back(std::move(file));
    return {};
  });
}

Result<void> find_archive(const Client& client, const StudioOptions& options, Stage& stage) {
  Names names(client);
  const Target top = WICK_TRY(names.target(options.archive));
  stage.archive = WICK_TRY(object::restrict(client.session.kernel(), WICK_TRY(names.lookup(top)).capability,
                                            kRead, client.deadline()));
  stage.archive_leaves.resize(TreeName::numbered(options.archived_files - 1).leaf + 1);
  for (size_t branch = 0; branch < NameTree::kBranches; ++branch) {
    size_t leaf = branch;
    WICK_TRY(names.list(top.child(std::to_string(branch)), [&](const Entry& entry) -> Result<void> {
      if (leaf < stage.archive_leaves.size()) stage.archive_leaves[leaf] = entry.capability;
      leaf += NameTree::kBranches;
      return {};
    }));
    if (leaf < stage.archive_leaves.size())
      return fail(Code::not_found, "the archive has fewer files than that");
  }
  return {};
}

Result<void> clear_stage(const Client& client, const Stage& stage) {
  Loop& loop = client.session.loop();
  WICK_TRY(parallel_for(loop, stage.users.size(), kWidth, [&](size_t index) -> Result<void> {
    return WICK_TRY(Admin::of(client)).remove_account(stage.users[index].name);
  }));
  WICK_TRY(parallel_for(loop, stage.files.size(), kWidth, [&](size_t index) {
    return object::destroy(client.session.kernel(), stage.files[index].capability, client.deadline());
  }));
  if (stage.path.empty()) return {};
  return Names(client).remove_tree(WICK_TRY(Names(client).target(stage.path)));
}

}  // namespace wick::bench
