// Stores whole small files. Those that are bound for one server at the same moment share a call, and so a
// sync.
#pragma once

#include <memory>
#include <vector>

#include "protocol/file.pb.h"
#include "wick/session.h"
#include "wick/threads.h"

namespace wick::files {

class SmallStores {
 public:
  explicit SmallStores(Session& session) : session_(session), senders_(session.loop()) {}

  // As `Storage::Store`, for a request that seals a file with all of its bytes. Blocks. If one file of a call
  // is refused, all are.
  Result<proto::StoreReply> store(const Client& client, const Port& holder, proto::StoreRequest request,
                                  const Bytes& bytes);

 private:
  struct Gathering;

  void send(const std::shared_ptr<Gathering>& call);
  void call_holder(Gathering& call);

  Session& session_;
  std::vector<std::shared_ptr<Gathering>> gathering_;
  Threads senders_;
};

}  // namespace wick::files
