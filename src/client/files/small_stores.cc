#include "client/files/small_stores.h"

#include "client/files/content.h"
#include "protocol/file.wick.h"

namespace wick::files {
namespace {

constexpr Duration kLookForWaiters = 30s;

}  // namespace

struct SmallStores::Gathering {
  Gathering(Loop& loop, const Capability& pass, const Port& holder)
      : pass(pass), holder(holder), answered(loop) {}

  Capability pass;
  Port holder;
  Instant deadline = {};
  Instant stretch_until = {};
  proto::StoreManyRequest request;
  std::string bulk;
  std::optional<Result<proto::StoreManyReply>> reply;
  Signal answered;
};

Result<proto::StoreReply> SmallStores::store(const Client& client, const Port& holder,
                                             proto::StoreRequest request, const Bytes& bytes) {
  auto found = std::ranges::find_if(gathering_, [&](const auto& each) {
    return each->holder == holder && each->pass == client.login.file_pass &&
           each->request.files_size() < kMostStoredTogether;
  });
  if (found == gathering_.end()) {
    found = gathering_.insert(found,
                              std::make_shared<Gathering>(session_.loop(), client.login.file_pass, holder));
    senders_.spawn([this, call = *found] { send(call); });
  }
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the list lets go of it during the wait.
  const std::shared_ptr<Gathering> call = *found;
  const int place = call->request.files_size();
  *call->request.add_files() = std::move(request);
  call->bulk += bytes.view();
  call->deadline = std::max(call->deadline, client.deadline());
  call->stretch_until = std::max(call->stretch_until, client.finish_by);
  call->answered.wait_for([&] { return call->reply.has_value(); });
  if (!*call->reply) return fail(call->reply->error());
  if (place >= (*call->reply)->files_size()) return fail(Code::corrupt, "the reply is malformed");
  return (*call->reply)->files(place);
}

// It runs once the threads that are ready have had their turn.
void SmallStores::send(const std::shared_ptr<Gathering>& call) {
  std::erase(gathering_, call);
  Threads calling(session_.loop());
  calling.spawn([&] { call_holder(*call); });
  // A holder may be dead, and a deadline far off, when another holder has long had the files.
  while (!calling.join(session_.loop().now() + kLookForWaiters) && call.use_count() > 1) continue;
}

void SmallStores::call_holder(Gathering& call) {
  call.reply = proto::StorageStub(session_.kernel())
                   .store_many(call.pass, call.request,
                               {.deadline = call.deadline,
                                .to = call.holder,
                                .bulk = Bytes(std::move(call.bulk)),
                                .stretch_until = call.stretch_until});
  call.answered.notify_all();
}

}  // namespace wick::files
