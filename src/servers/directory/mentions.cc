#include "servers/directory/mentions.h"

#include "servers/directory/handovers.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"
#include "servers/directory/snapshots/as_of.h"

namespace wick::directory {
namespace {

constexpr size_t kPageSize = 512;
static_assert(key::kParts < key::kDirectories && key::kDirectories < key::kEntries &&
              key::kEntries < key::kHandovers && key::kHandovers < key::kHistory);

struct Page {
  GroupId own = 0;
  GroupId wanted = 0;
  proto::Mentions mentions = {};

  void add_home(uint64_t directory, uint64_t parent, std::string_view name) {
    if (group_of(directory) != wanted || directory == kRootDirectory) return;
    proto::DirectoryHome& home = *mentions.add_homes();
    home.set_directory(directory);
    home.set_parent(parent);
    home.set_name(std::string(name));
  }

  void add_entry(const stored::Entry& entry) {
    if (wanted == kFirstNameGroup && is_only_an_entry(entry)) mentions.add_sightings(handover_of(entry));
    if (kind_of(entry) != EntryKind::file || group_of(entry.object()) != wanted) return;
    proto::NamedFile& file = *mentions.add_files();
    file.set_file(entry.object());
    file.set_reference(entry.reference());
    file.set_generation(entry.generation());
    file.set_size(entry.size());
    file.set_content(entry.content());
  }

  proto::CountedName counted(std::string_view key, std::string_view name, const stored::Entry& entry) const {
    proto::CountedName one;
    one.set_directory(key::directory_in(key, own));
    one.set_name(std::string(name));
    one.set_file(entry.object());
    one.set_serial(entry.serial());
    one.set_set(entry.link().set());
    one.set_member(entry.link().member());
    return one;
  }

  void add_if_linked(std::string_view key, std::string_view name, const stored::Entry& entry) {
    if (entry.has_link() && group_of_link_set(entry.link().set()) == wanted)
      *mentions.add_linked() = counted(key, name, entry);
  }

  void add_live(std::string_view key, const stored::Entry& entry) {
    const std::string_view name = key.substr(key::kPrefixSize);
    add_entry(entry);
    add_if_linked(key, name, entry);
    if (entry.home()) add_home(entry.object(), key::directory_in(key, own), name);
    const bool is_wanted = kind_of(entry) == EntryKind::file
                               ? group_of(entry.object()) == wanted
                               : kind_of(entry) == EntryKind::symlink && wanted == kFirstNameGroup;
    if (is_wanted) *mentions.add_names() = counted(key, name, entry);
  }

  void add_handover(const stored::Entry& copy) {
    proto::HandedOver& handover = *mentions.add_handovers();
    handover.set_group(own);
    handover.set_id(copy.handover());
    handover.set_made(copy.changed());
  }

  void add(std::string_view key, std::string_view value) {
    if (key.starts_with(key::kParts)) {
      add_entry(parse_record<stored::PreparedPart>(value).step().put().entry());
    } else if (key.starts_with(key::kDirectories)) {
      const auto directory = parse_record<stored::Directory>(value);
      if (!directory.removed()) add_home(key::directory_in(key, own), directory.parent(), {});
    } else if (key.starts_with(key::kEntries)) {
      add_live(key, parse_record<stored::Entry>(value));
    } else if (key.starts_with(key::kHandovers) && wanted == kFirstNameGroup) {
      add_handover(parse_record<stored::Entry>(value));
    } else if (key.starts_with(key::kHistory)) {
      const auto past = parse_record<stored::PastEntry>(value);
      add_entry(past.entry());
      // A name that may be put back stays counted until that is settled.
      if (past.kept()) add_if_linked(key, key::name_in_history(key), past.entry());
    } else if (key.starts_with(key::kKeptEntries)) {
      const auto kept = parse_record<stored::PastEntry>(value);
      if (kind_of(kept.entry()) == EntryKind::file) add_entry(kept.entry());
    } else if (key.starts_with(key::kLinkSets) && key.size() > key::link_set(0).size()) {
      *mentions.add_members() = name_of(parse_record<stored::Link>(value));
    }
  }
};

}  // namespace

proto::CountedName name_of(const stored::Link& link) {
  proto::CountedName member;
  member.set_directory(link.directory());
  member.set_name(link.name());
  member.set_set(link.set());
  member.set_member(link.member());
  return member;
}

Result<proto::Mentions> list_mentions(NameGroup& names, View& view, const proto::MentionsCursor& cursor) {
  Page page{names.id(), static_cast<GroupId>(cursor.group())};
  std::string& next = *page.mentions.mutable_next();
  const bool in_sets = cursor.from().starts_with(key::kLinkSets);
  const bool in_copies = cursor.from().starts_with(key::kKeptEntries);
  size_t seen = 0;
  view.scan(cursor.from().empty() ? key::kParts : std::string_view(cursor.from()),
            prefix_end(in_sets     ? key::kLinkSets
                       : in_copies ? key::kKeptEntries
                                   : key::kHistory),
            [&](std::string_view key, std::string_view value) {
              if (seen++ < kPageSize) {
                page.add(key, value);
              } else {
                next = key;
              }
              return next.empty();
            });
  if (next.empty() && !in_sets && !in_copies && has_had_cuts(view)) next = key::kKeptEntries;
  if (next.empty() && !in_sets && page.own == page.wanted) next = key::kLinkSets;
  // The listing is looked up only now, since the scan may have blocked.
  const auto found = names.searches().for_mending.find(page.wanted);
  if (found == names.searches().for_mending.end() || found->second.id != cursor.listing())
    return fail(Code::not_found, "the listing has been given up");
  if (next.empty()) {
    found->second.ended = true;
    for (const auto& [file, entry] : found->second.renamed) page.add_entry(entry);
    for (const uint64_t id : found->second.renamed_links) page.mentions.add_sightings(id);
  }
  return std::move(page.mentions);
}

}  // namespace wick::directory
