layercast_part(live USES layercast::api layercast::feed layercast::results layercast::video
  PkgConfig::isal PkgConfig::sodium)
