// A model of the recovery rule, small enough to search exhaustively.
//
// The members must agree on one value. Majorities are gathered one vote, acknowledgement or answer at a time,
// with faults possible between any two. A request and its reply are one step: a reply that arrives late is
// either dropped or would have counted had it come at once. Lives are numbered by the model, and the members
// do not change.
//
// The operator may also, at any moment, name any members as the heirs of a new era, which they enter one at a
// time. They must then agree again, on the first value if one of them had it.
#pragma once

#include <cstddef>
#include <string>

namespace wick::test {

struct Model {
  int members = 3;
  int terms = 2;
  int campaigns = 3;
  int faults = 2;  // Each is a restart, on the same disk, an empty one or an old one; or a power cut.
  bool power_cuts = true;
  // Every fault comes with a power cut. To keep five members small, each recovery is then one step.
  bool always_power_cut = false;
  bool new_era = false;
  // A member that restarts with all that it had may also have a baton. baton_model_test.cc shows that no
  // other does.
  bool batons = false;

  // Each part of the rule can be left out, to show that it is needed.
  bool recovers = true;
  bool passes_on_lives = true;
  bool spends_vote = true;
  bool distrusts_blank = true;
  bool one_old_disk = true;
  bool asks_every_heir = true;
  bool keeps_to_its_era = true;
  bool baton_needs_recovery = true;
};

struct Search {
  size_t states = 0;
  size_t decided_after_faults =
      0;  // States with every fault behind them, everyone recovered and a value chosen.
  std::string violation;
};

Search search(const Model& model);

}  // namespace wick::test
