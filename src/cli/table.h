#pragma once

#include <string>
#include <vector>

namespace layercast::inline cli {

using Row = std::vector<std::string>;

// Prints the rows in columns on standard output. The first `text_columns` are aligned left, and
// the rest right, as numbers are.
void print_table(const std::vector<Row>& rows, std::size_t text_columns = 1);

}  // namespace layercast::inline cli
