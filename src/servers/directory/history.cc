#include "servers/directory/history.h"

#include <algorithm>

#include "servers/common/authors.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"
#include "servers/directory/removals.h"
#include "servers/directory/viewer.h"

namespace wick::directory {
namespace {

using stored::PastEntry;
using Version = proto::HistoryReply::Version;

constexpr size_t kPageEntries = 1024;

const stored::Entry& entry_of(const PastEntry& past) {
  return past.has_entry() ? past.entry() : past.former();
}

bool is_same_file(const stored::Entry& one, const stored::Entry& other) {
  return one.object() == other.object() && one.content() == other.content();
}

// Whether the name that the file was moved to still has it, or has it in its history.
bool is_kept_where_it_went(View& view, uint64_t directory, PastEntry move) {
  constexpr int kMostMoves = 64;
  for (int moves = 0; moves < kMostMoves && !move.moved_to().empty(); ++moves) {
    const auto present = get_record<stored::Entry>(view, key::entry(directory, move.moved_to()));
    if (present && is_same_file(*present, move.former())) return true;
    std::optional<PastEntry> next;
    view.scan(key::history(directory, move.moved_to(), move.former().version() + 1),
              key::history(directory, move.moved_to(), move.ended_at() + 1),
              [&](std::string_view /*key*/, std::string_view value) {
                auto later = parse_record<PastEntry>(value);
                if (!later.forgotten() && is_same_file(entry_of(later), move.former()))
                  next = std::move(later);
                return !next;
              });
    if (!next) return false;
    move = *std::move(next);
  }
  return true;
}

void withhold(proto::NameEntry& shown) {
  Capability dead = Capability::from_wire(shown.capability()).value();
  dead.check = {};
  shown.set_capability(dead.wire());
}

class HistoryReader {
 public:
  HistoryReader(NameGroup& names, const Call& call, const proto::HistoryRequest& request)
      : names_(names), call_(call), request_(request) {}

  Result<proto::HistoryReply> read() {
    const std::string prefix = key::history_of(call_.object(), request_.name());
    const std::string after = key::history(call_.object(), request_.after_name(), request_.after_version());
    std::vector<std::pair<std::string, PastEntry>> page;
    const auto add = [&](std::string_view key, std::string_view value) {
      auto past = parse_record<PastEntry>(value);
      if (!past.forgotten() && !past.has_removed_kind() && !key::name_in_history(key).empty() &&
          (past.has_entry() || request_.with_events()))
        page.emplace_back(key, std::move(past));
      return page.size() < kPageEntries;
    };
    WICK_TRY(names_.scan_in_turns(std::max(prefix, after + '\0'), prefix_end(prefix),
                                  std::bind_front(&HistoryReader::open, this), add));
    reply_.set_more(page.size() == kPageEntries);
    for (const auto& [key, past] : page) show(key, past, *reply_.add_versions());
    WICK_TRY(shut_moved_directories(page));
    if (request_.with_events()) WICK_TRY(follow_moves(page));
    if (request_.with_authors()) WICK_TRY(add_authors(page));
    if (!has_grants_) return held_up();
    return std::move(reply_);
  }

 private:
  using Page = std::span<const std::pair<std::string, PastEntry>>;

  Result<void> open(View& view) {
    directory_ = WICK_TRY(open_history(view, call_, request_.name()));
    view.observe({call_.object(), request_.name()});
    log_time_ = view.time();
    if (request_.with_authors() && !request_.name().empty())
      present_ = get_record<stored::Entry>(view, key::entry(call_.object(), request_.name()));
    return {};
  }

  void show_entry(std::string_view name, const stored::Entry& entry, Version& version) {
    has_grants_ &= viewer_.show(call_.capability, directory_, name, entry, *version.mutable_entry());
  }

  void show(std::string_view key, const PastEntry& past, Version& version) {
    show_entry(key::name_in_history(key), past.has_entry() ? past.entry() : attributes_of(key, past),
               version);
    if (!past.has_entry()) {
      version.mutable_entry()->set_kind(past.former().kind());
      version.mutable_entry()->set_capability(Capability().wire());
    }
    withhold_if_taken_away(call_, past, *version.mutable_entry());
    version.set_ended(past.wall_time());
    // Log time stands still while the group is down, and a wall clock may have been set back.
    version.set_age(
        std::max(log_time_.count() - past.log_time(), names_.loop().wall_time() - past.wall_time()));
    version.set_sure_age(log_time_.count() - past.log_time());
    version.set_moved(past.narrowed());
    version.set_removed(past.removed());
    version.set_unfinished(past.unfinished());
    version.set_tidied(past.tidied());
    version.set_event(static_cast<proto::HistoryReply::Event>(past.event()));
    version.set_moved_to(past.moved_to());
    version.set_ended_at(past.ended_at());
  }

  // It is a symlink to nothing, so that no capability is made for it.
  static stored::Entry attributes_of(std::string_view key, const PastEntry& event) {
    stored::Entry bare;
    bare.set_kind(static_cast<uint32_t>(EntryKind::symlink));
    bare.set_version(key::version_in_history(key));
    bare.set_size(event.former().size());
    bare.set_mode(event.former().mode());
    bare.set_changed(event.former().changed());
    if (event.former().has_modified()) bare.set_modified(event.former().modified());
    return bare;
  }

  // The founder can reach them anyway. A move that narrows a home leaves it here so that it can be taken
  // back.
  Result<void> shut_moved_directories(Page page) {
    if (const auto caller = author_of(call_); caller && caller->account() == kFounderAccount) return {};
    const auto is_removed_home = [](const PastEntry& past) {
      return past.entry().home() && !past.narrowed();
    };
    std::set<uint64_t> removed;
    for (const auto& [key, past] : page) {
      if (is_removed_home(past)) removed.insert(past.entry().object());
    }
    const std::set<uint64_t> left =
        WICK_TRY(those_that_have_left(names_, call_.object(), std::move(removed)));
    for (int index = 0; const auto& [key, past] : page) {
      proto::NameEntry& shown = *reply_.mutable_versions(index++)->mutable_entry();
      if (is_removed_home(past) && left.contains(past.entry().object())) withhold(shown);
    }
    return {};
  }

  Result<void> follow_moves(Page page) {
    return names_.group().read([&](View& view) -> Result<void> {
      for (int index = 0; const auto& [key, past] : page) {
        Version& version = *reply_.mutable_versions(index++);
        version.set_is_followed(is_followed(view, key, names_.id(), past));
        if (version.is_followed()) show_entry(key::name_in_history(key), past.former(), version);
      }
      return {};
    });
  }

  Result<void> add_authors(Page page) {
    std::vector<proto::Author*> authors;
    for (int index = 0; const auto& [key, past] : page) {
      Version& version = *reply_.mutable_versions(index++);
      const stored::Entry& entry = entry_of(past);
      if (entry.has_by()) authors.push_back(&(*version.mutable_by() = entry.by()));
      if (past.has_ended_by()) authors.push_back(&(*version.mutable_ended_by() = past.ended_by()));
    }
    if (present_ && !reply_.more()) {
      show_entry(request_.name(), *present_, *reply_.mutable_present());
      if (present_->has_by()) authors.push_back(&(*reply_.mutable_present()->mutable_by() = present_->by()));
      if (request_.with_revocation()) WICK_TRY(add_revocation(*present_));
      if (reply_.has_revocation()) authors.push_back(reply_.mutable_revocation()->mutable_by());
    }
    name_users(names_.context(), authors);
    return {};
  }

  Result<void> add_revocation(const stored::Entry& entry) {
    if (entry.object() == 0) return {};
    proto::InspectRequest request;
    request.set_object(entry.object());
    request.set_wants_revocation(true);
    const proto::Inspection found = WICK_TRY(names_.inspect(request));
    if (found.has_revocation() && (!found.exists() || found.generation() != entry.generation()))
      *reply_.mutable_revocation() = found.revocation();
    return {};
  }

  NameGroup& names_;
  const Call& call_;
  const proto::HistoryRequest& request_;
  Viewer viewer_{names_, call_};
  bool has_grants_ = true;
  stored::Directory directory_;
  Duration log_time_{};
  std::optional<stored::Entry> present_;
  proto::HistoryReply reply_;
};

}  // namespace

Result<stored::Directory> open_history(View& view, const Call& call, std::string_view name) {
  stored::Directory directory = WICK_TRY(load_directory(view, call.object(), call.generation));
  if (name.empty() ? !directory.held().empty() : is_held(directory, name)) return held_up();
  return directory;
}

bool is_taken_away(const std::optional<proto::Author>& caller, Rights held, const stored::Entry& entry) {
  if (!entry.has_taken_by() || !caller) return false;
  return caller->account() != entry.taken_by() && caller->account() != kFounderAccount &&
         (entry.taken_by() == kFounderAccount || (held & kOwn) == 0);
}

bool is_taken_away(const std::optional<proto::Author>& caller, Rights held, const PastEntry& past) {
  if (!is_link_to_directory(past.entry())) return false;
  stored::Entry link = past.entry();
  if (past.has_ended_by()) link.set_taken_by(past.ended_by().account());
  return is_taken_away(caller, held, link);
}

std::unexpected<Error> taken_away(std::string_view name) {
  return fail(Code::denied,
              "somebody else has taken the link " + quoted_name(name) + " away; ask them for it");
}

void withhold_if_taken_away(const Call& call, const PastEntry& past, proto::NameEntry& shown) {
  if (is_taken_away(author_of(call), call.capability.rights, past)) withhold(shown);
}

bool is_followed(View& view, std::string_view key, GroupId group, const PastEntry& past) {
  const EntryKind kind = kind_of(past.former());
  if (past.event() != PastEntry::MOVED || past.moved_to().empty() ||
      (kind != EntryKind::file && kind != EntryKind::symlink))
    return false;
  const uint64_t directory = key::directory_in(key, group);
  const std::string_view name = key::name_in_history(key);
  std::optional<stored::Entry> next;
  view.scan(std::string(key) + '\0', prefix_end(key::history_of(directory, name)),
            [&](std::string_view /*key*/, std::string_view value) {
              const auto later = parse_record<PastEntry>(value);
              if (later.has_entry() || later.has_former()) next = entry_of(later);
              return false;
            });
  if (!next) next = get_record<stored::Entry>(view, key::entry(directory, name));
  return next && !is_same_file(*next, past.former()) && is_kept_where_it_went(view, directory, past);
}

Result<proto::HistoryReply> read_history(NameGroup& names, const Call& call,
                                         const proto::HistoryRequest& request) {
  return names.persist([&] { return HistoryReader(names, call, request).read(); });
}

}  // namespace wick::directory
