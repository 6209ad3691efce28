// Takes samples. It calls only servers, three times each, and the run service, which already knows every
// processor's state and load: so watching costs a processor or a workstation nothing, however many watch.
#pragma once

#include <memory>

#include "admin/observer.h"
#include "watch/sample.h"
#include "wick/session.h"

namespace wick::watch {

inline constexpr Duration kUsualInterval = 2s;

class Sampler {
 public:
  // Call these on the loop.
  static Result<Sampler> open(LinuxLoop& loop, const Folder& folder, const Client& client);
  // Whatever does not answer is shown as such, within a few seconds. Rates are since the sample before.
  Sample take();

 private:
  struct Reading {
    Instant when;
    Counters counters;
  };

  Sampler(Folder folder, const Client& client, Observer observer);

  void read_folder(Sample& sample);
  void ask_servers(Sample& sample);
  void work_out_rates(Sample& sample, Instant now);
  Result<void> ask_queue(Sample& sample);
  void name_users(Sample& sample);

  Folder folder_;
  Client client_;
  Loop& loop_;
  Observer observer_;

  std::vector<ListedNode> local_nodes_;
  Instant next_listing_;
  std::map<std::string, Reading> readings_;  // By server.
  std::map<uint64_t, std::string> accounts_;
};

}  // namespace wick::watch
