// Many clients change, rename and read a few names. Some directories change so seldom that caches hold them
// whole, and others so often that they are leased name by name. New names keep taking the place of old ones,
// which tests cached absence and keeps the search for an order small.
#include <fmt/format.h>

#include "tools/verify/workload.h"

namespace wick::verify {
namespace {

constexpr size_t kDirectories = 6;
constexpr size_t kChangesForEachFamily = 40;
constexpr size_t kRivalsForEachNewName = 5;
constexpr size_t kBatchWidth = 3;
constexpr size_t kMostInDoubt = 4;  // Changes of one family that are in progress or have an unknown outcome.
constexpr size_t kRetiredAtDoubts = 3;

// A mount makes no batches, and does not read the names that it creates, since it shows its own drafts.
enum class Manner : uint8_t { single, batches, exclusive_creates };

struct Habit {
  std::vector<size_t> directories;
  double change_chance;
  Manner manner = Manner::single;
};
const std::array<Habit, 8> kHabits = {{{{0, 1}, 0.4},
                                       {{0}, 0.4},
                                       {{1, 2}, 0.1},
                                       {{2}, 0.1},
                                       {{3}, 0.01},
                                       {{3, 4}, 0.004},
                                       {{2}, 0.1, Manner::batches},
                                       {{5}, 0.6, Manner::exclusive_creates}}};

struct Family {
  Manner manner = Manner::single;
  std::vector<Place> places;
  std::map<std::string, uint64_t> told;  // A version that each name has had lately.
  size_t changes = 0;
  size_t in_doubt = 0;
  size_t unknown = 0;
};

class Naming final : public NameWorkload {
 public:
  explicit Naming(Stage& stage) : stage_(stage) {}

  Result<void> prepare(Client& client) override {
    for (size_t index = 0; index < kDirectories; ++index) {
      directories_.push_back(WICK_TRY(make_directory(client, fmt::format("names{}", index))));
    }
    for (const Habit& habit : kHabits) live_.push_back(&found_family(habit));
    return {};
  }

  void step(User& user) override { step(user.name, user.names, false); }
  void step(const std::string& user, NameView& names) override { step(user, names, true); }

  void finish(User& user) override {
    for (Family& family : families_) {
      for (const Place& place : family.places) {
        read({.kind = Kind::lookup, .client = user.name, .last = true}, user.names, family, place);
      }
    }
  }

 private:
  void step(const std::string& user, NameView& names, bool is_mount) {
    const size_t slot = stage_.random.below(live_.size());
    Family& family = *live_[slot];
    const bool creates = family.manner == Manner::exclusive_creates;
    if (family.changes >= (creates ? kRivalsForEachNewName : kChangesForEachFamily) ||
        family.unknown >= kRetiredAtDoubts) {
      live_[slot] = &found_family(kHabits[slot]);
    }
    const size_t side = stage_.random.below(family.places.size());
    const bool may_change = family.in_doubt < kMostInDoubt && !(is_mount && family.manner == Manner::batches);
    if (may_change && stage_.random.chance(kHabits[slot].change_chance))
      return change(user, names, family, side);
    if (is_mount && creates) return;
    read({.kind = !creates && stage_.random.chance(0.05) ? Kind::list : Kind::lookup, .client = user}, names,
         family, family.places[side]);
  }

  Family& found_family(const Habit& habit) {
    Family& family = families_.emplace_back();
    family.manner = habit.manner;
    const bool files = habit.manner == Manner::exclusive_creates || stage_.random.chance(0.3);
    const size_t width = habit.manner == Manner::batches ? kBatchWidth : 1;
    const std::string name = fmt::format("n{}{}", families_.size(), width > 1 ? ".0" : "");
    for (const size_t index : habit.directories) {
      family.places.push_back({directories_[index], name, files, width});
    }
    return family;
  }

  void read(Event event, NameView& names, Family& family, const Place& place) {
    event.subject = place.path();
    stage_.history.record(std::move(event), [&](Event& reading) -> Result<void> {
      const Observation observation =
          WICK_TRY(reading.kind == Kind::list ? names.list(place) : names.look(place));
      reading.seen = observation.value;
      reading.version = family.told[reading.subject] = observation.version;
      return {};
    });
  }

  void change(const std::string& user, NameView& names, Family& family, size_t side) {
    const Place& place = family.places[side];
    const Place& partner = family.places[(side + 1) % family.places.size()];
    Event event{.kind = stage_.random.chance(0.2) ? Kind::remove : Kind::put,
                .client = user,
                .subject = place.path()};
    if (&partner != &place && stage_.random.chance(0.4)) {
      event.kind = Kind::rename;
      event.other = partner.path();
    }
    uint64_t& told = family.told[event.kind == Kind::rename ? event.other : event.subject];
    if (names.shows_versions() && stage_.random.chance(0.5) && (told != 0 || event.kind != Kind::remove)) {
      event.condition = told;
    }
    const bool creates = family.manner == Manner::exclusive_creates;
    if (creates) std::tie(event.kind, event.condition) = std::pair(Kind::put, 0);
    ++family.changes;
    ++family.in_doubt;
    bool known = false;
    const Finally ended([&] { known ? --family.in_doubt : ++family.unknown; });
    known = !stage_.history
                 .record(std::move(event),
                         [&](Event& sent) -> Result<void> {
                           if (sent.kind == Kind::put) sent.value = sent.id;
                           sent.version = told = WICK_TRY(
                               creates                     ? names.create(place, sent.value)
                               : sent.kind == Kind::put    ? names.put(place, sent.value, sent.condition)
                               : sent.kind == Kind::remove ? names.remove(place, sent.condition)
                                                           : names.rename(place, partner, sent.condition));
                           return {};
                         })
                 .unknown();
  }

  Stage& stage_;
  std::vector<Directory> directories_;
  std::deque<Family> families_;
  std::vector<Family*> live_;  // One for each habit.
};

}  // namespace

std::unique_ptr<NameWorkload> make_name_workload(Stage& stage) { return std::make_unique<Naming>(stage); }

}  // namespace wick::verify
