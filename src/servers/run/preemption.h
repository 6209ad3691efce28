// Chooses the running tasks that must make room for a job that was rushed with pre-emption. The youngest go
// first, since they lose least. Services, other rushed jobs and commands that `wick run` stands in for stay.
#pragma once

#include <vector>

#include "servers/run/attempts.h"

namespace wick::run {

// What the scheduler keeps for the jobs that wait ahead of a rushed one, which therefore cannot use it.
struct KeptBack {
  std::set<std::string_view> limits;
  Holds processors;

  void add(const Job& waiting, Pool& pool, const Limits& counted);
};

// Their epochs. Attempts that are already stopping count as room, so asking again chooses no more.
std::vector<uint64_t> choose_victims(const Job& rushed, const Attempts::Placements& running, Pool& pool,
                                     const Limits& limits, const KeptBack& ahead);

}  // namespace wick::run
