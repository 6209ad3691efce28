#include "replica/recovery_model.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <unordered_set>
#include <utility>
#include <vector>

namespace wick::test {
namespace {

constexpr int kMostMembers = 5;

enum Role : uint8_t { follower, candidate, leader, recovering };
enum Disk : uint8_t { sound, blank, old };

// A log is known by the term of its last entry, and by the value in its first.
struct ModelLog {
  uint8_t term = 0;
  uint8_t value = 0;
};

struct ModelMember {
  uint8_t term = 0;
  ModelLog log;
  std::array<uint8_t, kMostMembers> lives{};
  Disk disk = sound;
  bool in_new_era = false;
  // Lost in a crash.
  Role role = follower;
  bool voted = false;
  bool has_baton = false;  // It matters only while the member recovers.
  uint8_t backers = 0;     // A bit for each member whose vote, acknowledgement or answer it holds.
  ModelLog best;           // Among the answers.
};

struct State {
  std::array<ModelMember, kMostMembers> members;
  std::array<uint8_t, kMostMembers> lives{};
  uint8_t heirs = 0;  // A bit for each.
  // These two are by era.
  std::array<uint8_t, 2> led_terms{};
  std::array<ModelLog, 2> chosen{};
  uint8_t faults = 0;
  uint8_t campaigns = 0;
};

class Searcher {
 public:
  explicit Searcher(const Model& model) : model_(model) {}

  Search run() {
    reach({});
    while (!pending_.empty() && result_.violation.empty()) {
      const State state = pending_.back();
      pending_.pop_back();
      for (int i = 0; i < model_.members; ++i) {
        campaign(state, i);
        enter_new_era(state, i);
        for (int j = 0; j < model_.members; ++j) exchange(state, i, j);
        if (model_.always_power_cut) recover_at_once(state, i);
        // Only the first to campaign differs from the rest, so the first fault need try only one of those.
        if (state.faults < model_.faults && (state.faults > 0 || i < 2)) strike(state, i);
      }
      if (model_.new_era && state.heirs == 0) name_heirs(state);
      if (state.faults < model_.faults && model_.power_cuts) {
        State after = state;
        ++after.faults;
        cut_power(after);
        reach(after);
      }
    }
    result_.states = seen_.size();
    return result_;
  }

 private:
  void reach(const State& state) {
    if (!seen_.insert(XXH3_64bits(&state, sizeof state)).second) return;
    pending_.push_back(state);
    const bool all_back = std::ranges::count(state.members, recovering, &ModelMember::role) == 0;
    if (state.faults == model_.faults && all_back && state.chosen[model_.new_era ? 1 : 0].value != 0)
      ++result_.decided_after_faults;
  }

  static void take_role(ModelMember& member, Role role, unsigned backers = 0) {
    member.role = role;
    member.backers = backers;
    member.best = {};
  }

  static void see_term(ModelMember& member, uint8_t term) {
    if (term <= member.term) return;
    member.term = term;
    if (member.role == recovering) return;
    member.voted = false;
    take_role(member, follower);
  }

  void hear(State& state, int to, int from) const {
    ModelMember& member = state.members[to];
    for (int k = 0; k < model_.members; ++k) {
      const uint8_t life = state.members[from].lives[k];
      if (life <= member.lives[k] || (k != from && !model_.passes_on_lives)) continue;
      member.lives[k] = life;
      member.backers &= ~(1U << k);
    }
  }

  // The model's faults all come first.
  void name_heirs(State state) {
    if (state.faults < model_.faults) return;
    for (unsigned heirs = 1; heirs < 1U << model_.members; ++heirs) {
      state.heirs = heirs;
      reach(state);
    }
  }

  void enter_new_era(State state, int i) {
    ModelMember& member = state.members[i];
    if ((state.heirs >> i & 1) == 0 || std::exchange(member.in_new_era, true)) return;
    if (member.log.term >= state.chosen[0].term && state.chosen[1].value == 0)
      state.chosen[1] = state.chosen[0];
    member.disk = sound;
    restart(state, i);
    if (state.heirs == 1U << i) recover(member);
    reach(state);
  }

  int voters(const State& state, const ModelMember& member) const {
    return member.in_new_era ? std::popcount(state.heirs) : model_.members;
  }

  int answers_needed(const ModelMember& member) const {
    return member.has_baton ? model_.members / 2 : (model_.members - 1) / 2 + 1;
  }

  void campaign(State state, int i) {
    ModelMember& member = state.members[i];
    // Until somebody has campaigned or failed, the members are all alike.
    const bool alike = state.faults == 0 && state.campaigns == 0;
    if (state.campaigns++ == model_.campaigns) return;
    if (member.role == recovering || member.term == model_.terms || (alike && i > 0)) return;
    ++member.term;
    member.voted = true;
    take_role(member, candidate, 1U << i);
    while (voters(state, member) == 1 && member.role != follower) win(state, i);
    reach(state);
  }

  void exchange(State state, int i, int j) {
    ModelMember& asker = state.members[i];
    ModelMember& other = state.members[j];
    if (i == j || asker.role == follower || (asker.backers >> j & 1) != 0) return;
    if (asker.in_new_era != other.in_new_era && model_.keeps_to_its_era) return;
    const int others = voters(state, asker) - 1;
    if (asker.role == recovering) {
      if (model_.always_power_cut || !ask(state, i, j)) return;
      const int needed_heirs = model_.asks_every_heir ? others : (others + 1) / 2;
      if (std::popcount(asker.backers) >= (asker.in_new_era ? needed_heirs : answers_needed(asker)))
        recover(asker);
      return reach(state);
    }
    if (other.role == recovering || other.term > asker.term) return;
    hear(state, j, i);
    see_term(other, asker.term);
    if (asker.role == leader) {
      take_role(other, follower);
      other.log = asker.log;
    } else if (other.voted || other.log.term > asker.log.term) {
      return reach(state);
    } else {
      other.voted = true;
    }
    hear(state, i, j);
    asker.backers |= 1U << j;
    if (std::popcount(asker.backers) > (others + 1) / 2) win(state, i);
    reach(state);
  }

  void win(State& state, int i) {
    ModelMember& member = state.members[i];
    ModelLog& chosen = state.chosen[member.in_new_era ? 1 : 0];
    uint8_t& led_terms = state.led_terms[member.in_new_era ? 1 : 0];
    if (member.role == leader) {
      if (chosen.value != 0 && chosen.value != member.log.value)
        result_.violation = "a committed value was lost";
      if (chosen.value == 0) chosen = member.log;
      return take_role(member, follower);
    }
    if ((led_terms >> member.term & 1) != 0) result_.violation = "two leaders in one term";
    led_terms |= 1U << member.term;
    member.log = {member.term, member.log.value != 0 ? member.log.value : member.term};
    take_role(member, leader, 1U << i);
  }

  bool ask(State& state, int i, int j) const {
    ModelMember& asker = state.members[i];
    const ModelMember& other = state.members[j];
    if (other.disk == blank && model_.distrusts_blank) return false;
    hear(state, j, i);
    hear(state, i, j);
    see_term(asker, other.term);
    if (other.log.term > asker.best.term) asker.best = other.log;
    asker.backers |= 1U << j;
    return true;
  }

  void recover(ModelMember& member) const {
    if (member.best.term > member.log.term) member.log = member.best;
    member.voted = model_.spends_vote;
    member.disk = sound;
    member.has_baton = false;
    take_role(member, follower);
  }

  void recover_at_once(const State& before, int i) {
    if (before.members[i].role != recovering) return;
    for (unsigned asked = 0; asked < 1U << model_.members; ++asked) {
      if ((asked >> i & 1) != 0 || std::popcount(asked) != answers_needed(before.members[i])) continue;
      State state = before;
      for (int j = 0; j < model_.members; ++j) {
        if ((asked >> j & 1) != 0) ask(state, i, j);
      }
      if (state.members[i].backers != asked) continue;
      recover(state.members[i]);
      reach(state);
    }
  }

  void restart(State& state, int i) const {
    ModelMember& member = state.members[i];
    member.lives[i] = ++state.lives[i];
    member.has_baton |= model_.batons && (member.role != recovering || !model_.baton_needs_recovery);
    member.voted = true;
    take_role(member, model_.recovers ? recovering : follower);
  }

  void cut_power(State& state) const {
    for (int i = 0; i < model_.members; ++i) restart(state, i);
    // Nobody holds anything from an earlier life now, so the numbers can start again.
    state.lives = {};
    for (ModelMember& member : state.members) member.lives = {};
  }

  void strike(State state, int i) {
    ++state.faults;
    restart(state, i);
    if (model_.always_power_cut) cut_power(state);
    reach(state);
    const auto another_is = [&](Disk disk) {
      return model_.one_old_disk && std::ranges::count(state.members, disk, &ModelMember::disk) >
                                        (state.members[i].disk == disk ? 1 : 0);
    };
    if (another_is(old)) return;
    ModelMember& member = state.members[i];
    const ModelMember before = member;
    member = {.disk = blank, .role = before.role, .voted = true};
    member.lives[i] = state.lives[i];
    reach(state);

    // An old disk has any earlier term, and may have kept its log or not.
    if (another_is(blank)) return;
    member.disk = old;
    for (member.term = 0; member.term <= before.term; ++member.term) {
      member.log = {};
      reach(state);
      member.log = before.log;
      if (member.log.term <= member.term) reach(state);
    }
  }

  Model model_;
  Search result_;
  std::unordered_set<uint64_t> seen_;
  std::vector<State> pending_;
};

}  // namespace

Search search(const Model& model) { return Searcher(model).run(); }

}  // namespace wick::test
