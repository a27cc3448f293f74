layercast_part(layout USES layercast::os fmt::fmt OpenSSL::Crypto tomlplusplus::tomlplusplus)
