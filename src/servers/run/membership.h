// Who is in the pool. Silence is counted in ticks of a thread that runs only while this server leads, so
// nobody is given up for time in which their judge was paused or had no majority. The last seconds count only
// while someone else can be heard: a judge that hears nobody may be the one that is cut off. If several other
// machines are silent, a caller on a server's own machine does not show that it is not.
#pragma once

#include "servers/run/spawned_fences.h"

namespace wick::run {

class Membership {
 public:
  Membership(ServerContext& context, Journal& journal, Pool& pool, Limits& limits, Attempts& attempts,
             SpawnedFences& spawned);

  void start();
  void close() { threads_.cancel(); }

  // For a call from a processor or a newcomer, or from a client that awaits a job's end.
  void note_contact(Address from);
  // For any other client's call. It never decides that several machines have gone.
  void note_look(Address from);
  // Notes a sign of life, and takes a new boot into the pool. `denied` for one that has been replaced, or
  // whose name is another's. May block, before it changes anything.
  Result<Processor*> hear(const proto::Boot& boot, const Capability& pool_pass, Address from);
  Result<Processor*> leave(const proto::Boot& boot);
  // For a fleet's ticket, which is given no pass for a name that is in use. May block.
  Result<void> require_vacancy(const proto::Newcomer& newcomer);
  // Whether the attempt was given to this boot.
  bool is_from(const Placement& attempt, const proto::Boot& boot);
  void drain(Processor& processor, bool draining);
  void note_cut_off(Processor& processor, bool cut_off);

 private:
  bool answers(const Processor& processor, Address at);
  Result<bool> is_in_fleet(const proto::Boot& boot, const Capability& pool_pass, Address from);
  Result<void> require_life(const proto::Boot& boot, const Port& port, Address from);
  void replace_boot(Processor& processor, const proto::Boot& boot, const Port& port);
  void give_up(Processor& processor, std::string_view what_happened);
  void take_back(Processor& processor);
  void probe(Processor& processor);
  Result<void> require_name(const std::string& name, const Capability& pool_pass);
  void end_silence(Processor& processor);
  bool is_beside_a_server(Address address) const;
  bool are_servers_cut_off() const;
  void tick(Processor& processor, bool servers_are_cut_off);

  ServerContext& context_;
  Journal& journal_;
  Pool& pool_;
  Limits& limits_;
  Attempts& attempts_;
  SpawnedFences& spawned_;
  Duration isolation_ = {};
  Duration servers_isolation_ = {};  // Since a machine without a server was last heard.
  int early_probes_ = 0;
  std::set<uint64_t> probing_;
  Instant next_opening_{};
  Threads threads_;
};

}  // namespace wick::run
