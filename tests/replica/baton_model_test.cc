// An exhaustive search of what can happen to one member's baton, in a group of three. The member may crash at
// any step, stop in order, be given any earlier copy of its disk, and move between two machines, which may
// reboot. Either peer may be out of reach at any time. It must never count itself while its disk lacks a
// promise.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <bit>
#include <string_view>
#include <unordered_set>
#include <utility>
#include <vector>

namespace wick::test {
namespace {

// Each part can be left out, to show that it is needed.
struct Rule {
  bool erases_memory = true;
  bool leaves_it_with_one = true;
  bool checks_lives = true;
  bool needs_announced_life = true;  // If that is the first of its series.
  bool begins_new_series = true;
  bool seeks_only_before_a_life = true;
};

struct ModelDisk {
  uint8_t mark = 1;
  uint8_t life = 1;
  uint8_t promises = 0;
  uint8_t sought = 0;

  auto operator<=>(const ModelDisk&) const = default;
};

enum Phase : uint8_t { stopped, numbering, announcing, recovered };

// A baton is a mark, or 0 for none.
struct State {
  Phase phase = recovered;
  uint8_t machine = 0;
  ModelDisk disk;
  std::array<ModelDisk, 2> copies{};
  std::array<uint8_t, 2> in_memory{1, 0};  // By machine.
  std::array<uint8_t, 2> with_peer{};
  std::array<uint8_t, 2> life_known{1, 1};  // By peer.
  uint8_t marks = 1;
  uint8_t promises = 0;
  // These are of the present run.
  bool has_baton = false;
  uint8_t sought = 0;
  uint8_t answered = 0;  // A bit for each peer.
  uint8_t life_heard = 0;

  auto operator<=>(const State&) const = default;
};

struct HashOfBytes {
  static_assert(std::has_unique_object_representations_v<State>);
  size_t operator()(const State& state) const {
    return std::hash<std::string_view>()({reinterpret_cast<const char*>(&state), sizeof state});
  }
};

class Searcher {
 public:
  // With two lives in a series, the next life begins one. With three, it does not.
  explicit Searcher(const Rule& rule, int lives_in_series = 3) : rule_(rule), series_(lives_in_series) {
    for (reach({}); !pending_.empty() && safe;) {
      const State state = pending_.back();
      pending_.pop_back();
      for (const int which : {0, 1}) {
        copy_disk(state, which);
        state.phase == stopped ? meddle(state, which) : step(state, which);
      }
    }
    std::cout << seen_.size() << " states\n";
  }

  bool safe = true;
  size_t starts_with_one_peer = 0;

 private:
  static constexpr int kMostFrames = 5;

  void reach(const State& state) {
    if (state.marks <= kMostFrames && seen_.insert(state).second) pending_.push_back(state);
  }

  static void write_frame(State& state, bool with_baton) {
    state.disk.mark = ++state.marks;
    state.disk.sought = state.sought;
    state.in_memory[state.machine] = with_baton ? state.disk.mark : 0;
  }

  void copy_disk(State state, int copy) {
    state.copies[copy] = state.disk;
    std::ranges::sort(state.copies);
    reach(state);
  }

  void meddle(const State& before, int which) {
    State state = before;
    state.disk = state.copies[which];
    reach(std::exchange(state, before));
    state.in_memory[which] = 0;
    reach(std::exchange(state, before));
    state.machine = which;
    state.phase = numbering;
    state.has_baton = state.in_memory[which] == state.disk.mark;
    if (!state.has_baton) state.sought = state.disk.sought != 0 ? state.disk.sought : state.disk.mark;
    reach(state);
  }

  void step(const State& state, int peer) {
    crash(state);
    stop_in_order(state, peer);
    if (state.phase == recovered) return promise(state);
    if (state.sought != 0) save_for_another_group(state);
    fetch_baton(state, peer);
    hear_from(state, peer);
    if (std::popcount(state.answered) + (state.has_baton ? 1 : 0) >= 2) end_round(state);
  }

  void crash(State state) {
    state.phase = stopped;
    state.has_baton = false;
    state.machine = state.answered = state.life_heard = state.sought = 0;
    reach(state);
  }

  void stop_in_order(State state, int peer) {
    state.with_peer[peer] = state.in_memory[state.machine];
    if (!rule_.leaves_it_with_one) state.with_peer[1 - peer] = state.with_peer[peer];
    if (rule_.erases_memory) state.in_memory[state.machine] = 0;
    crash(state);
  }

  void promise(State state) {
    state.disk.promises = ++state.promises;
    write_frame(state, true);
    reach(state);
  }

  void save_for_another_group(State state) {
    write_frame(state, false);
    reach(state);
  }

  void fetch_baton(State state, int peer) {
    if (state.sought == 0 || state.with_peer[peer] != state.sought) return;
    state.with_peer[peer] = state.sought = 0;
    state.in_memory[state.machine] = state.disk.mark;
    state.has_baton = state.life_heard <= state.disk.life || !rule_.checks_lives;
    reach(state);
  }

  void hear_from(State state, int peer) {
    if (state.life_known[peer] > state.disk.life && rule_.checks_lives) state.has_baton = false;
    state.life_heard = std::max(state.life_heard, state.life_known[peer]);
    state.life_known[peer] = std::max(state.life_known[peer], state.disk.life);
    state.answered |= 1U << peer;
    reach(state);
  }

  void end_round(State state) {
    const bool heard_both = std::popcount(std::exchange(state.answered, 0)) == 2;
    if (state.phase == numbering) {
      const int known = std::max(state.disk.life, state.life_heard);
      state.disk.life = known + (state.has_baton || !rule_.begins_new_series ? 1 : series_ - known % series_);
      if (rule_.seeks_only_before_a_life) state.sought = 0;
      write_frame(state, state.has_baton && (state.disk.life % series_ != 0 || !rule_.needs_announced_life));
      state.phase = announcing;
      return reach(state);
    }
    // The model of recovery shows that both peers together know of every promise.
    if (heard_both) state.disk.promises = state.promises;
    starts_with_one_peer += heard_both ? 0 : 1;
    safe &= state.disk.promises == state.promises;
    state.phase = recovered;
    promise(state);
  }

  Rule rule_;
  int series_;
  std::unordered_set<State, HashOfBytes> seen_;
  std::vector<State> pending_;
};

TEST(BatonModel, NoDiskThatLacksAPromiseHasIt) {
  for (const int lives_in_series : {2, 3}) {
    const Searcher search({}, lives_in_series);
    EXPECT_TRUE(search.safe);
    EXPECT_GT(search.starts_with_one_peer, 0);
  }
}

TEST(BatonModel, EveryPartOfTheRuleIsNeeded) {
  EXPECT_FALSE(Searcher({.erases_memory = false}).safe);
  EXPECT_FALSE(Searcher({.leaves_it_with_one = false}).safe);
  EXPECT_FALSE(Searcher({.checks_lives = false}).safe);
  EXPECT_FALSE(Searcher({.needs_announced_life = false}, 2).safe);
  EXPECT_FALSE(Searcher({.begins_new_series = false}).safe);
  EXPECT_FALSE(Searcher({.seeks_only_before_a_life = false}).safe);
}

}  // namespace
}  // namespace wick::test
