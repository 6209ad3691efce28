#include "servers/catalogue/departures.h"

#include "protocol/record.h"
#include "servers/catalogue/catalogue_keys.h"
#include "servers/catalogue/file_table.h"

namespace wick::files {

proto::Departures read_departures(View& view) {
  return parse_record<proto::Departures>(view.get(kDeparturesKey).value_or(""));
}

bool is_departing(const proto::Departures& departures, ServerId server) {
  return std::ranges::count(departures.servers(), server) > 0;
}

void record_departures(Transaction& transaction, const proto::Departures& news) {
  if (news.version() > read_departures(transaction).version())
    transaction.put(kDeparturesKey, news.SerializeAsString());
}

Result<proto::Departures> learn_departures(Group& group, const proto::Departures& news) {
  proto::Departures known =
      WICK_TRY(group.query([](View& view) -> Result<proto::Departures> { return read_departures(view); }));
  if (news.version() <= known.version() || (news.servers().empty() && known.servers().empty())) return known;
  proto::CatalogueCommand command;
  *command.mutable_departures() = news;
  WICK_TRY(commit_to_catalogue(group, command));
  return news;
}

}  // namespace wick::files
