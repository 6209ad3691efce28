#include "backup/listings.h"

#include <xxhash.h>

namespace wick::backup {
namespace {

constexpr uint64_t kUsualPage = 16;
constexpr int kLongestPage = 128;
constexpr size_t kPagesInABatch = 32;
constexpr size_t kPagesReadAtOnce = 4;

template <typename Message>
Result<Message> read_message(Pieces& pieces, std::string_view hash) {
  const Bytes bytes = WICK_TRY(pieces.read(WICK_TRY(hash_from(hash))));
  if (Message message; message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return message;
  return fail(Code::corrupt, "a part of it is malformed");
}

}  // namespace

Result<std::string> ListingWriter::store(const google::protobuf::MessageLite& message) {
  const Bytes bytes(message.SerializeAsString());
  const Hash hash = files::sha256(bytes.view());
  WICK_TRY(pieces_.add(Pieces::Kind::tree, hash, bytes));
  return std::string(view_of(hash));
}

Result<void> ListingWriter::end_page() {
  if (!page_.names().empty()) listing.add_pages(WICK_TRY(store(page_)));
  page_.Clear();
  return {};
}

Result<void> ListingWriter::add(stored::Name name) {
  const bool is_last = XXH3_64bits(name.name().data(), name.name().size()) % kUsualPage == 0;
  *page_.add_names() = std::move(name);
  return is_last || page_.names_size() == kLongestPage ? end_page() : Result<void>();
}

Result<std::string> ListingWriter::finish() {
  WICK_TRY(end_page());
  return store(listing);
}

Result<stored::Listing> read_listing(Pieces& pieces, const stored::Name& directory) {
  return read_message<stored::Listing>(pieces, directory.content());
}

Result<void> each_batch(Pieces& pieces, const stored::Listing& listing,
                        const std::function<Result<void>(Batch)>& visit,
                        const std::function<Result<void>(const Error&)>& lost) {
  const auto count = static_cast<size_t>(listing.pages_size());
  for (size_t first = 0; first < count; first += kPagesInABatch) {
    std::vector<stored::Page> pages(std::min(kPagesInABatch, count - first));
    WICK_TRY(parallel_for(pieces.loop(), pages.size(), kPagesReadAtOnce, [&](size_t index) -> Result<void> {
      auto page = read_message<stored::Page>(pieces, listing.pages(static_cast<int>(first + index)));
      if (!page) return lost(page.error());
      pages[index] = *std::move(page);
      return {};
    }));
    std::vector<stored::Name> names;
    for (stored::Page& page : pages) std::ranges::move(*page.mutable_names(), std::back_inserter(names));
    if (!names.empty()) WICK_TRY(visit(names));
  }
  return {};
}

Result<void> for_subdirectories(Loop& loop, Semaphore& turns, size_t count,
                                const std::function<Result<void>(size_t)>& walk) {
  Result<void> outcome;
  size_t running = 0;
  Signal ended(loop);
  Threads threads(loop);
  for (size_t index = 0; index < count; ++index) {
    // One may always run, in the turn of its parent, which only waits.
    Semaphore::Held turn;
    ended.wait_for([&] { return running == 0 || static_cast<bool>(turn = turns.try_acquire()); });
    if (!outcome) break;
    ++running;
    threads.spawn([&, index, turn = std::move(turn)]() mutable {
      if (const Result<void> walked = walk(index); outcome) outcome = walked;
      turn = {};
      --running;
      ended.notify_all();
    });
  }
  threads.join();
  return outcome;
}

}  // namespace wick::backup
