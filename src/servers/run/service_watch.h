// Moves services off processors that have gone silent or are being drained. A pulse every few seconds is too
// slow for that, so the few processors that run services are asked for a sign of life several times a second.
//
// Trouble that every processor has is not worth a move, so another must first do what this one cannot.
// A wrong guess costs only a restart: the old instance is fenced, and loses the port to the new one.
#pragma once

#include "servers/run/attempts.h"

namespace wick::run {

class ServiceWatch {
 public:
  ServiceWatch(ServerContext& context, Pool& pool, Attempts& attempts)
      : context_(context), pool_(pool), attempts_(attempts), threads_(context.loop()) {}

  void start();
  void close() { threads_.cancel(); }

 private:
  // Since a processor last answered that all was well.
  struct Trouble {
    uint64_t number = 0;
    int unanswered = 0;  // In ticks, so that time in which this server was paused does not count.
    bool cut_off = false;
    std::optional<uint32_t> group = {};  // From whose leader, if it says.
    bool was_shared = false;
    int rounds = 0;  // How often others have been asked.
    bool others_do_better = false;
    bool stays_cut_off = false;  // It has said so again since they did.
  };

  void end_unused_promises();
  bool keep_room_elsewhere(const Placement& attempt);
  Result<proto::Prepared> probe(uint64_t id, const proto::Launch& launch, Duration patience);
  void ask_for_life(uint64_t id);
  void ask_others(uint64_t id, Trouble& trouble);
  void note_better(Trouble& trouble);
  void tick(Processor& processor);

  ServerContext& context_;
  Pool& pool_;
  Attempts& attempts_;
  std::map<uint64_t, Trouble> troubles_;  // By processor.
  uint64_t troubles_begun_ = 0;
  Threads threads_;
};

}  // namespace wick::run
