// Clients use a few files and directories so often that their caches hold them, with capabilities that are
// whole, restricted or forged. Now and then one is revoked, and stays in use for a while.
#include <fmt/format.h>

#include "client/names/name_cache.h"
#include "tools/verify/workload.h"
#include "wick/service.h"

namespace wick::verify {
namespace {

constexpr size_t kObjectsInUse = 4;
constexpr char kInside[] = "inside";

struct Guarded {
  Entry entry;
  bool revoking = false;
};

class Guarding final : public Workload {
 public:
  explicit Guarding(Stage& stage) : stage_(stage) {}

  Result<void> prepare(Client& client) override {
    home_ = WICK_TRY(make_directory(client, "guarded")).capability;
    while (objects_.size() < kObjectsInUse) WICK_TRY(add_object(client));
    return {};
  }

  void step(User& user) override {
    Guarded& object = recent_object();
    if (stage_.random.chance(0.01))
      return object.revoking ? static_cast<void>(add_object(user.client)) : revoke(user, object);
    const Rights held = stage_.pick(std::array{kAllRights, kRead | kWrite, kRead, kRead, Rights{0}});
    Rights needed = stage_.random.chance(0.8) ? kRead : stage_.pick(std::array{kWrite, kDestroy, kOwn});
    if (needed == kWrite && object.entry.kind == EntryKind::file) needed = kRead;
    Capability capability = *object.entry.capability.restricted(held);
    const bool forged = stage_.random.chance(0.2);
    if (forged) forge(capability);
    // No other operation may revoke or destroy an object, since only `revoke` below records that.
    if (!forged && needed > kWrite && capability.allows(needed)) needed = kRead;
    stage_.history.record({.kind = forged ? Kind::forge : Kind::use,
                           .client = user.name,
                           .subject = object.entry.name,
                           .value = capability.rights,
                           .condition = needed},
                          [&](Event&) { return use(user.client, object.entry, capability, needed); });
  }

  void finish(User& /*user*/) override {}

 private:
  Guarded& recent_object() { return objects_[objects_.size() - 1 - stage_.random.below(kObjectsInUse)]; }

  Result<void> add_object(Client& client) {
    const Target target{home_, {fmt::format("g{}", ++made_)}};
    Names names(client);
    Entry entry;
    if (made_ % 2 == 0) {
      entry = WICK_TRY(names.mkdir(target));
      WICK_TRY(names.symlink({entry.capability, {kInside}}, "secret"));
    } else {
      const auto draft = Files(client).draft();
      WICK_TRY(draft->write(0, "secret of " + target.names[0]));
      entry = WICK_TRY(names.save(target, WICK_TRY(draft->upload())));
    }
    objects_.push_back({std::move(entry)});
    return {};
  }

  void revoke(User& user, Guarded& object) {
    object.revoking = true;
    const Target target =
        stage_.random.chance(0.5) ? Target{home_, {object.entry.name}} : Target{object.entry.capability};
    stage_.history.record({Kind::revoke, user.name, object.entry.name},
                          [&](Event&) { return outcome_of(Names(user.client).revoke(target)); });
  }

  void forge(Capability& capability) {
    const Capability other = *recent_object().entry.capability.restricted(capability.rights);
    const uint64_t way = stage_.random.below(3);
    if (way == 0) {
      capability.rights ^= 1 + stage_.random.below(kAllRights);
    } else if (way == 1 && !other.same_object(capability)) {
      capability.check = other.check;
    } else {
      const uint64_t bit = stage_.random.below(capability.check.size() * 8);
      capability.check[bit / 8] ^= 1 << bit % 8;
    }
  }

  Result<void> use(Client& client, Entry entry, const Capability& capability, Rights right) {
    Kernel& kernel = client.session.kernel();
    if (right == kOwn) return outcome_of(object::revoke(kernel, capability, client.deadline()));
    if (right == kDestroy) return object::destroy(kernel, capability, client.deadline());
    if (right == kWrite) return outcome_of(Names(client).symlink({capability, {"written"}}, "anywhere"));
    entry.capability = capability;
    if (entry.kind == EntryKind::file) return outcome_of(Files(client).read(entry.file(), 0, entry.size));
    NameCache& cache = client.session.name_cache();
    switch (stage_.random.below(3)) {
      case 0:
        return outcome_of(Names(client).lookup({capability, {kInside}}));
      case 1:
        return outcome_of(cache.list_page(client, capability, ""));
      default:
        return outcome_of(cache.lookup(client, capability, kInside));
    }
  }

  Stage& stage_;
  Capability home_;
  std::deque<Guarded> objects_;
  size_t made_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_capability_workload(Stage& stage) { return std::make_unique<Guarding>(stage); }

}  // namespace wick::verify
